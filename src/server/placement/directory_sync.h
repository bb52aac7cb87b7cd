// Keeps a server's placement records and its copy of the shard directory in line. No I/O.
#pragma once

#include <set>

#include "server/placement/placement_records.h"
#include "server/placement/shard_directory.h"

namespace memtide {

void merge_records(const PlacementRecords& records, ShardDirectory& directory);

// Updates the records with which a server starts, which may be outdated or empty, once `directory` has the
// entries of a majority. `is_new_name` is true if the server has not saved a directory under its name, and so
// may replace a server of another name.
void catch_up_records(PlacementRecords& records, ShardDirectory& directory, const Config& file,
                      bool is_new_name);

// Takes over what the directory knows better than the records, except of `moving_tenants`. `config` is in
// force. Returns true if the records have changed.
bool follow_directory(PlacementRecords& records, const ShardDirectory& directory, const Config& config,
                      const std::set<std::string>& moving_tenants);

// Records where the shards of `file` are that `records` lack, so that a new table starts no shard that is
// elsewhere. A table takes over a shard from a server that this one replaces. `file` has the default shards.
void locate_new_tables(PlacementRecords& records, const ShardDirectory& directory, const Config& file);

// Enters this server's shards and ports in the directory, and releases the ports that it has given up.
// Returns true if the directory has changed meanwhile.
bool publish_records(PlacementRecords& records, ShardDirectory& directory, const Config& file,
                     const Config& config, const std::set<std::string>& moving_tenants);

// Releases the ports of `tenant`, or of all if that is empty, that only the directory still has. Returns
// them.
std::vector<uint16_t> release_lost_ports(const PlacementRecords& records, ShardDirectory& directory,
                                         const NodeConfig& node, const std::string& tenant);

// Marks the shards whose home is the server `node` as removed. Returns their count.
size_t mark_shards_removed(ShardDirectory& directory, const std::string& node);

}  // namespace memtide
