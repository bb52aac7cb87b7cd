// Starts the reads of remote records and chunks, and decides what a part that has not been read means for its
// item. The results are in the connection's RemoteItems. Not thread-safe.
#pragma once

#include <functional>
#include <span>

#include "cache/access/access_context.h"
#include "cache/access/lookup.h"

namespace memtide {

class RemoteReader {
 public:
  explicit RemoteReader(const AccessContext& context) : context_(context), store_(context.store) {}

  // See the methods of CacheAccess with these names.
  void start_remote_reads(std::span<const Operation> operations, size_t max_bytes, PageReader& reader,
                          std::function<void()> on_complete);
  void start_value_read(Chain& chain, uint32_t offset, size_t max_bytes, PageReader& reader,
                        std::function<void()> on_complete);

  // Completes the lookup of an entry that is neither local nor a chain.
  void examine_remote_record(const Operation& operation, Lookup& lookup, Item& item);
  // Sets the state of an item that has a remote part which the last round has not verified.
  void examine_unread_part(const Segment& segment, RemoteItems::Outcome outcome, bool is_required,
                           Lookup& lookup);
  // For a reply that has begun. Returns kWouldBlock, or kNeedsRemoteRead if the lender has just recovered.
  Status wait_for_lender(Lender& lender);

 private:
  // True if `segment` is remote, and its lender can be asked for a read.
  bool can_read(const Segment* segment, bool is_required) const;
  void add_chunk_reads(Chain& chain, uint32_t offset, size_t max_bytes, bool is_required,
                       bool skips_intact_segments = false);
  void add_partial_value_reads(const Operation& operation);

  const AccessContext& context_;
  ItemStore& store_;
};

}  // namespace memtide
