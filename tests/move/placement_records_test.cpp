// How placement records override a configuration file, and which offers and locations a server accepts.
#include "server/placement/placement_records.h"

#include <gmock/gmock.h>

#include "server/placement/shard_directory.h"
#include "server/placement/tenant_offer.h"

namespace memtide {
namespace {

using testing::HasSubstr;

constexpr std::string_view kSecret = "secret";

// Server "a" has "carts" on port 11211.
Config make_file(const std::string& more_text = "") {
  return parse_config(
             "[node]\nname = 'a'\n[[tenant]]\nname = 'carts'\nlisten = '127.0.0.1:11211'\nsize = '16MiB'\n" +
                 more_text,
             "a.toml")
      .value();
}

ShardLocation make_location(const ShardId& id, const std::string& node, uint64_t move_count) {
  ShardLocation location{.id = id, .move_count = move_count, .node = node, .peer_address = node + ":7400"};
  location.signature = location.compute_signature(std::string(kSecret));
  return location;
}

TenantConfig make_received_tenant(const std::string& name) {
  return {.name = name, .shard = "b", .listen = {"127.0.0.1", 11300}, .size_bytes = 8 * kMiB};
}

// "carts" has left for "b", and a shard of `received_name` has come from there.
PlacementRecords make_records(const std::string& received_name) {
  PlacementRecords records;
  records.placements[{"carts", "a"}] = {
      .location = make_location({"carts", "a"}, "b", 1),
      .secret = std::string(kSecret),
      .departure_id = UINT64_MAX,
      .is_configured = true,
      .old_address = select_old_address(make_file().tenants.front(), false)};
  records.placements[{received_name, "b"}] = {.location = make_location({received_name, "b"}, "a", 1),
                                              .secret = std::string(kSecret),
                                              .settings = format_tenant(make_received_tenant(received_name))};
  return records;
}

TEST(PlacementRecordsTest, SettingsSurviveTheFileWithEveryByte) {
  TenantConfig tenant = make_received_tenant("a \"${HOME}\" $${b}");
  tenant.allow = {parse_network("10.0.0.0/8").value(), parse_network("uid:7").value()};
  tenant.credentials = {{"user", "\xff${HOME}: #"}};
  tenant.read_only_users = {"user"};
  tenant.allows_flush = false;
  tenant.weight = 0.1;
  tenant.max_remote_bytes = 0;
  PlacementRecords records = make_records(tenant.name);
  records.placements.at({tenant.name, "b"}).settings = format_tenant(tenant);
  records.arrivals["x"] = {{.id = 7, .tenant = "x"}, records.placements.begin()->second};

  const PlacementRecords loaded = parse_placements(format_placements(records, "a"), "a").value();
  EXPECT_EQ(loaded.placements, records.placements);
  EXPECT_EQ(loaded.arrivals.at("x").move.id, 7);
  TenantConfig parsed = parse_tenant(*loaded.placements.at({tenant.name, "b"}).settings, kMiB).value();
  parsed.password_file.clear();
  EXPECT_EQ(parsed, tenant);
  EXPECT_THAT(parse_placements(format_placements(records, "a"), "b").error(), HasSubstr("belongs to server"));
}

TEST(PlacementRecordsTest, MovedSettingsReadNoFileOfTheDestination) {
  TenantTexts texts = format_tenant(make_received_tenant("carts"));
  texts.table += "password_file = '" __FILE__ "'\n";
  EXPECT_THAT(parse_tenant(texts, kMiB).error(), HasSubstr("is missing"));
}

TEST(PlacementRecordsTest, AnotherShardOfADepartedTenantRunsBesideItsOldAddress) {
  const Config config = make_records("carts").override_config(make_file()).value();
  ASSERT_EQ(config.tenants.size(), 1);
  EXPECT_EQ(config.tenants.front().shard, "b");
  EXPECT_EQ(config.tenants.front().listen.port, 11300);
}

TEST(PlacementRecordsTest, NoTenantTakesAForwardedOrReceivedAddress) {
  const auto get_error = [](const std::string& listen) {
    Config file = make_file();
    file.tenants.front() = {.name = "orders", .listen = parse_host_port(listen).value()};
    return make_records("sessions").override_config(file).error();
  };
  EXPECT_THAT(get_error("0.0.0.0:11211"), HasSubstr("stop-forwarding"));
  EXPECT_THAT(get_error("localhost:11300"), HasSubstr("has that address too"));
}

TEST(PlacementRecordsTest, AnUndecidedArrivalIsNotServed) {
  PlacementRecords records;
  records.arrivals["carts"] = {{.tenant = "carts"}, {.location = make_location({"carts", "a"}, "a", 2)}};
  EXPECT_TRUE(records.override_config(make_file()).value().tenants.empty());
}

TEST(PlacementRecordsTest, ANewerLocationEndsTheTenantAndOnlyASignedOneGetsItsClients) {
  const ShardId id{"sessions", "b"};
  for (const bool is_signed : {true, false}) {
    PlacementRecords records = make_records("sessions");
    const Config config = records.override_config(make_file()).value();
    EXPECT_FALSE(records.adopt_location(make_location(id, "c", 1), config));
    EXPECT_FALSE(records.adopt_location(make_location({"orders", "a"}, "c", 1), config));

    ShardLocation location = make_location(id, "c", 2);
    if (!is_signed) location.peer_address = "other:7400";
    EXPECT_TRUE(records.adopt_location(location, config));
    EXPECT_TRUE(records.override_config(make_file()).value().tenants.empty());
    EXPECT_EQ(records.placements.at(id).is_forwarded(), is_signed);
  }
}

TEST(PlacementRecordsTest, AnUnsignedLocationEndsTheForwardingAndKeepsThePort) {
  PlacementRecords records = make_records("sessions");
  ShardLocation location = make_location({"carts", "a"}, "c", 2);
  location.peer_address = "other:7400";
  EXPECT_TRUE(records.adopt_location(location, records.override_config(make_file()).value()));
  EXPECT_FALSE(records.placements.at(location.id).is_forwarded());
  EXPECT_FALSE(records.check_addresses({}, {.name = "orders", .listen = {"127.0.0.1", 11211}}));
}

TEST(PlacementRecordsTest, AFileOfRelease040OpensAndShowsItsRemovedShards) {
  const auto parse_record = [](const std::string& fields) {
    const std::string text = R"({"version": 1, "node": "a", "arrivals": [], "placements": [{"tenant": "carts",
        "shard": "b", "move_count": 1, "address_revision": 0, "peer_address": "a:7400", "signature": "AAAA",
        "secret": "AAAA", "departure_id": 0, )" +
                             fields + "}]}";
    return parse_placements(text, "a").value().placements.at({"carts", "b"}).location;
  };
  EXPECT_TRUE(parse_record(R"("node": "a", "is_configured": false)").is_removed);
  EXPECT_FALSE(parse_record(R"("node": "a", "is_configured": true)").is_removed);
  EXPECT_FALSE(parse_record(R"("node": "c", "is_configured": false)").is_removed);
  EXPECT_FALSE(parse_record(R"("node": "a", "is_configured": false, "settings": {"table": "", "files": {}})")
                   .is_removed);
}

TEST(PlacementRecordsTest, ALocationThatCannotBeVerifiedGetsNoClients) {
  PlacementRecords records;
  EXPECT_TRUE(records.adopt_location(make_location({"carts", "a"}, "c", 1), make_file()));
  EXPECT_TRUE(records.override_config(make_file()).value().tenants.empty());
  EXPECT_FALSE(records.placements.at({"carts", "a"}).old_address);
}

TEST(ShardDirectoryTest, TheOrderOfMergesDoesNotMatter) {
  const std::vector locations{make_location({"carts", "a"}, "b", 1), make_location({"carts", "a"}, "c", 2),
                              make_location({"carts", "b"}, "a", 1)};
  ShardDirectory forward;
  ShardDirectory backward;
  for (size_t index = 0; index < locations.size(); ++index) {
    forward.merge_location(locations[index]);
    backward.merge_location(locations[locations.size() - 1 - index]);
  }
  EXPECT_EQ(forward.list_entries().locations, std::vector(locations.begin() + 1, locations.end()));
  EXPECT_EQ(forward.get_digest(), backward.get_digest());
}

TEST(ShardDirectoryTest, ARelayOfRelease040DropsNoPendingMove) {
  ShardLocation location = make_location({"carts", "a"}, "b", 1);
  const ShardLocation relayed = location;
  location.pending_move = {.id = 7, .node = "c"};
  for (const auto& locations : {std::vector{location, relayed}, std::vector{relayed, location}}) {
    ShardDirectory directory;
    directory.merge_entries({.locations = locations});
    EXPECT_EQ(directory.find_location(location.id), location);
  }
}

TEST(ShardDirectoryTest, MovesAreRefusedBeforeAnEntryIsDropped) {
  ShardDirectory directory;
  size_t count = 0;
  while (directory.check_free_space())
    directory.merge_location(make_location({std::to_string(count++), "a"}, "b", 1));
  directory.merge_location(make_location({"carts", "a"}, "b", 1));
  EXPECT_GT(count, 50'000);
  EXPECT_EQ(directory.list_entries().locations.size(), count + 1);
}

TEST(TenantOfferTest, AReturningShardNeedsAHigherMoveCountAndTheOperatorKey) {
  Config file = make_file();
  file.node.operator_key = "operator key";
  const PlacementRecords records = make_records("sessions");
  const Config config = records.override_config(file).value();
  TenantConfig tenant = file.tenants.front();
  tenant.shard = "a";
  tenant.listen.port = 11400;
  const auto place = [&](const std::string& secret, const std::string& operator_key, uint64_t move_count) {
    TenantOffer offer{make_location({"carts", "a"}, "a", move_count), secret, "", format_tenant(tenant)};
    offer.authorization = offer.compute_authorization(operator_key);
    return place_tenant({.tenant = "carts", .destination_name = "a"}, offer, file, config, records);
  };
  EXPECT_EQ(place(std::string(kSecret), "operator key", 2).value().listen.port, 11211);
  EXPECT_THAT(place(std::string(kSecret), "", 2).error(), HasSubstr("operator_key_file"));
  EXPECT_THAT(place("other", "", 2).error(), HasSubstr("operator_key_file"));
  EXPECT_TRUE(place("other", "operator key", 2));  // From a home that was replaced.
  EXPECT_THAT(place(std::string(kSecret), "operator key", 1).error(), HasSubstr("conflicting record"));
}

TEST(TenantOfferTest, ATableWithOtherGuardsOrSettingsRefusesAReturningShard) {
  Config file = make_file("allow = ['10.0.0.0/8', '127.0.0.1']");
  TenantConfig& table = file.tenants.front();
  table.credentials = {{"shop", "1"}, {"analyst", "2"}};
  table.read_only_users = {"analyst"};
  TenantConfig offered = table;
  offered.shard = "a";
  const PlacementRecords records = make_records("sessions");
  const TenantOffer offer{make_location({"carts", "a"}, "a", 2), std::string(kSecret), "",
                          format_tenant(offered)};
  const auto get_refusal = [&](const std::function<void(TenantConfig&)>& edit_table) {
    Config edited = file;
    edit_table(edited.tenants.front());
    const Result<TenantConfig> placed =
        place_tenant({.tenant = "carts", .destination_name = "a"}, offer, edited,
                     records.override_config(edited).value(), records);
    return placed ? "" : placed.error();
  };
  EXPECT_EQ(get_refusal([](TenantConfig& tenant) {
              std::ranges::reverse(tenant.credentials);
              tenant.allow.insert(tenant.allow.begin(), parse_network("uid:7").value());
            }),
            "");
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.allow.clear(); }), HasSubstr("`allow`"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { --tenant.allow[0].prefix_length; }),
              HasSubstr("`allow`"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.credentials[0].password = "0"; }),
              HasSubstr("`password_file`"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.read_only_users.clear(); }),
              HasSubstr("`read_only_users`"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.allows_flush = false; }),
              HasSubstr("`allow_flush`"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.tls.emplace(); }),
              HasSubstr("`tls_certificate_file`"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.max_remote_bytes = 0; }),
              HasSubstr("max_remote"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.max_value_bytes *= 2; }),
              HasSubstr("max_value_size"));
  EXPECT_THAT(get_refusal([](TenantConfig& tenant) { tenant.floor_bytes += kMiB; }), HasSubstr("floor"));
  EXPECT_EQ(get_refusal([](TenantConfig& tenant) { tenant.unix_socket = "/run/carts"; }), "");
}

}  // namespace
}  // namespace memtide
