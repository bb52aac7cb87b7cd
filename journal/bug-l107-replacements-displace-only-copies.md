# L107: a neighbor's replacement pages displace the only copies (open)

Found by an independent tester (a model). After a rack's loss, a tenant without replicas bought replacements for its unreachable pages, and the hosts revoked another tenant's replicas for them. That cost 3% to 13% of its carts.

**Cause.** A borrower finds a lender unreachable only by reading or writing there. The carts were idle, so their replicas were promoted only when the lease ended, 8 s later. A host cannot tell that a replica is an only copy.

**Tried.** [Unconditional promotion](bug-l105-promotion-follows-demand.md) covers a tenant that notices the failure first. The tester's case still lost carts with it.

**Not tried yet, and what speaks against each.**

- Promote when a heartbeat is 0.5 s late. That takes up to 1.5 s from the failure, and the neighbor buys after 0.5 s. It narrows the window, and is needed with either of the next two.
- Let a request for replacements take only pages that hold no replica. The refusal would start the buyer's backoff from that lender, which would then also delay its real growth.
- Replace the occupied pages of an unreachable lender only as the tenant writes, since their items cannot move anyway. This looks best, but it changes the account of free pages, as the fixes of L101 and L102 do.

The survival share also still overstates between two censuses, which are a second apart, and reads 1 before the first.

**Tests.** `ReplacementsForAnUnreachableRackDisplaceNoOnlyCopy` and `TheSurvivalShareFallsAsSoonAsTheReplicasAreRevoked` are expected to fail.
