// Lists a tenant's items in short steps, without counting as an access. It walks the index by shard and tag,
// which no resize and no move of an item changes. So an item that exists throughout a listing appears exactly
// once. The key of a remote record is only at its lender, and is read from there. Not thread-safe.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "cache/access/read/remote_reader.h"

namespace memtide {

// The position of one listing. It refers to no memory of the cache.
struct ListingCursor {
  uint32_t next_shard = 0;
  std::vector<uint64_t> hashes;  // See Index::append_hashes. They remain of earlier shards. The next is last.
  bool has_omitted_items = false;  // An item was unreadable, and its loss may not be counted yet.
};

class ItemLister {
 public:
  // Returns false to end the step.
  using Visitor = absl::FunctionRef<bool(const ListedItem&)>;

  ItemLister(const AccessContext& context, RemoteReader& remote_reader)
      : context_(context), store_(context.store), remote_reader_(remote_reader) {}

  // See the methods of CacheAccess with these names.
  Status list_items(ListingCursor& cursor, Visitor visit);
  void start_listing_reads(const ListingCursor& cursor, size_t max_bytes, PageReader& reader,
                           std::function<void()> on_complete);

 private:
  using Items = absl::InlinedVector<ListedItem, 2>;

  // Finds all items with the tag of `hash`. Returns kOk, kNeedsRemoteRead or kWouldBlock.
  Status find_items(uint64_t hash, Items& items, bool& has_omitted_items);
  // Sets `item` if the result is kFound.
  Lookup read_remote_item(IndexEntry entry, Item& item);
  ListedItem describe_item(const Item& item, IndexEntry entry);

  const AccessContext& context_;
  ItemStore& store_;
  RemoteReader& remote_reader_;
};

}  // namespace memtide
