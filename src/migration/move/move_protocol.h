// The protocol with which a tenant moves from a source to a destination:
//
//   source                                   destination
//                           kOffer   ->      admit_tenant
//   the first round         kChanges ->
//                           kPrepare ->      record_arrival
//   record_departure
//   further rounds          kChanges ->      (kReserve starts each round)
//   hold_clients
//   the last round          kChanges ->
//   the manifest       kManifestPart ->
//                           kRestore ->      restores it, and serves nobody
//   COMMIT, forward_clients kVerdict ->      adopts the leases, open_endpoint
//                        <- kServing
//   remove_tenant        <- kConfirmed       after confirm_arrival
//
// The source alone decides. Its commit is a step in memory, so that the pause waits for no disk. A source
// that restarts with its departure record cannot know whether it has served since the manifest. So it
// forwards, and the destination starts empty. To abort, the source resumes at once, but says so only after it
// has erased that record.
//
// A destination that has recorded the arrival and loses the connection, or restarts, repeats kQuery until it
// has the verdict. It never decides by a timeout, and without its source it can only abort. So at most one
// server serves, and only the latest state.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"
#include "base/types.h"
#include "migration/move/placement_host.h"

namespace memtide {

// A request is answered with kAcceptance, or with kRefusal and the cause as text.
enum class MoveFrameType : uint8_t {
  kOffer = 1,  // A request with a MoveRequest. The acceptance has Move::endpoints.
  kReserve,    // A request with a MoveRequest.
  kPrepare,    // Likewise.
  kRestore,    // Likewise.
  kChanges,    // For ArrivingTenant::apply_changes.
  kManifestPart,
  kAcceptance,
  kRefusal,
  kQuery,    // The MoveId. It starts a connection from the destination, and kVerdict answers it.
  kVerdict,  // A MoveVerdict. The source can send it at any time.
  kServing,
  kConfirmed,  // The destination has durably applied the verdict.
};

struct MoveFrame {
  MoveFrameType type{};
  std::string_view payload;
};

// An authenticated, encrypted and ordered connection. After an error, every call fails.
class MoveChannel {
 public:
  virtual ~MoveChannel() = default;

  virtual Incarnation get_peer_incarnation() const = 0;
  virtual Result<> send_frame(MoveFrame frame, TimePoint deadline) = 0;
  // The payload is valid until the next call of this method.
  virtual Result<MoveFrame> receive_frame(TimePoint deadline) = 0;
  // Makes send_frame yield less to other traffic. Returns false if it no longer yields.
  virtual bool raise_min_rate() = 0;
};

// One of a machine's readings, or the difference between those of two.
struct ClockReading {
  void visit_state(auto& visit) { visit(steady_time, unix_time); }

  Duration steady_time{};
  Duration unix_time{};  // At the source, by the tenant's clock.
};

struct MoveRequest {
  void visit_state(auto& visit) { visit(clock, page_count, move, state); }

  ClockReading clock;
  uint32_t page_count = 0;  // The local pages that the destination must have from now on.
  Move move;                // Of kOffer.
  std::string_view state;   // Of kOffer, the tenant's description. Of kRestore, its snapshot.
};

struct MoveVerdict {
  enum class Outcome : uint8_t {
    kUndecided,
    kAborted,    // The source keeps the tenant, also after a restart.
    kCommitted,  // It has served nothing since the snapshot.
    kAbandoned,  // It forwards, but the snapshot may be outdated.
  };

  void visit_state(auto& visit) { visit(outcome, lease_ticket); }

  Outcome outcome = Outcome::kUndecided;
  std::string lease_ticket;  // With kCommitted.
};

}  // namespace memtide
