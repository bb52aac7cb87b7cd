// Switches for the market's rules. The server uses the defaults. The simulator turns off one rule at a time,
// and journal/scale-free-market.md has what each gains.
#pragma once

namespace memtide {

struct MarketOptions {
  // Take idle memory before a gain is measured.
  bool uses_credit = true;
  // Extend the curve to the distances that a surge has not reached yet.
  bool extrapolates_curve = true;
  // Price pages by the reuses that followed earlier pauses.
  bool values_returns = true;
  // Price live items by their idle time.
  bool values_idle_time = true;
  // Make a buyer pay for the one-off misses of the seller.
  bool charges_refill = true;
  // Ignore some of the offers that many other servers know too.
  bool thins_offers = true;
  // After many refusals, make one request at a time, and pause after each refusal. See
  // journal/scarce-idle-memory.md.
  bool tracks_refusals = true;
  // Withdraw the offer of a lender that many tenants are asking.
  bool sheds_requests = true;
  // Ask for replica pages. This and the next rule are in journal/replica-leases.md.
  bool requests_replicas = true;
  // Divide a tenant's remote pages among racks that have idle memory.
  bool spreads_pages = true;
  // A page moves only if the gain exceeds the loss by this factor, beyond the error of both estimates.
  double margin = 1.75;
};

}  // namespace memtide
