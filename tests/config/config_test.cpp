#include "config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "config/resource_limits.h"
#include "config/secrets.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kValidText = R"([node]
name = "cache-017"
peer_listen = "127.0.0.1:7400"
admin_listen = "127.0.0.1:7401"
seeds = ["cache-001:7400"]
[trading]
mode = "local"
[[tenant]]
name = "carts"
listen = "127.0.0.1:11211"
size = "32GiB"
floor = "8GiB"
[[tenant]]
name = "search"
listen = "127.0.0.1:11212"
size = "65MiB"
)";

std::string replace_text(const char* original, const std::string& replacement) {
  return absl::StrReplaceAll(kValidText, {{original, replacement}});
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() : directory_(testing::TempDir() + fmt::format("memtide-config-{}", getpid())) {}
  ~ConfigTest() override { std::filesystem::remove_all(directory_); }

  void create_file(const std::string& name, std::string_view contents) {
    std::filesystem::create_directories((directory_ / name).parent_path());
    std::ofstream(directory_ / name) << contents;
  }

  Result<Config> parse_text(std::string_view text) { return parse_config(text, directory_ / "server.toml"); }

  std::string get_error(std::string_view text) {
    const Result<Config> config = parse_text(text);
    return config ? "no error" : config.error();
  }

  std::filesystem::path directory_;
};

TEST_F(ConfigTest, AppliesDefaults) {
  const Config config = parse_text(kValidText).value();
  EXPECT_EQ(config.node.peer_advertise, config.node.peer_listen);
  EXPECT_EQ(config.node.page_bytes, kMiB);
  EXPECT_EQ(config.trading.mode, TradingMode::kLocal);
  EXPECT_EQ(config.trading.lease_term, 5s);
  EXPECT_EQ(config.trading.idle_age, 1h);
  EXPECT_EQ(config.tenants[0].floor_bytes, 8 * kGiB);
  EXPECT_EQ(config.tenants[1].floor_bytes, 32 * kMiB);
  EXPECT_EQ(config.get_pool_bytes(), 32 * kGiB + 65 * kMiB);
}

TEST_F(ConfigTest, RoundsTheSizeDownAndTheFloorUp) {
  const Config config = parse_text(replace_text(R"("65MiB")", "'10.5M'\nfloor = '4.5M'")).value();
  EXPECT_EQ(config.tenants[1].size_bytes, 10 * kMiB);
  EXPECT_EQ(config.tenants[1].floor_bytes, 5 * kMiB);
}

TEST_F(ConfigTest, ExpandsEnvironmentVariablesOnce) {
  setenv("MEMTIDE_TEST_NAME", "${PATH}", 1);  // NOLINT(concurrency-mt-unsafe): this test has one thread.
  const Config config = parse_text(replace_text("cache-017", "a$-${MEMTIDE_TEST_NAME}-$${b}")).value();
  EXPECT_EQ(config.node.name, "a$-${PATH}-${b}");
  EXPECT_EQ(parse_text(format_config(config)).value().node.name, config.node.name);
}

TEST_F(ConfigTest, RejectsAVariableThatIsNotUtf8) {
  const std::string text = replace_text("cache-017", "${MEMTIDE_TEST_NAME}");
  for (const char* value : {"caf\xe9", "\xe9tage", "\xed\xa0\x80"}) {
    setenv("MEMTIDE_TEST_NAME", value, 1);  // NOLINT(concurrency-mt-unsafe): this test has one thread.
    EXPECT_THAT(get_error(text),
                HasSubstr(R"(:2: name: the environment variable "MEMTIDE_TEST_NAME" is not UTF-8)"));
  }
  setenv("MEMTIDE_TEST_NAME", "caf\u00e9", 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_EQ(parse_text(text).value().node.name, "caf\u00e9");
}

TEST_F(ConfigTest, RejectsAnUnsetOrUnterminatedVariable) {
  EXPECT_THAT(get_error(replace_text("cache-017", "${MEMTIDE_TEST_UNSET}")),
              HasSubstr(R"(:2: name: the environment variable "MEMTIDE_TEST_UNSET" is not set)"));
  EXPECT_THAT(get_error(replace_text("cache-017", "${PATH")), HasSubstr(R"(:2: name: "${" lacks its "}")"));
}

TEST_F(ConfigTest, TypedVariantsEqualTheCleanFile) {
  const Config expected = parse_text(kValidText).value();
  for (const std::string& text :
       {replace_text("\n", "\r\n"), "\ufeff" + std::string(kValidText), replace_text("\n", " \t\n\n"),
        replace_text("32GiB", "32 gb"), replace_text("32GiB", " 32G "), replace_text("local", "LOCAL"),
        replace_text("[node]", "[Node]"), replace_text("peer_listen", "Peer-Listen"),
        replace_text("[[tenant]]", "[[TENANT]]"),
        replace_text(R"(["cache-001:7400"])", "'CACHE-001:7400'")}) {
    EXPECT_EQ(parse_text(text), expected) << text;
  }
}

TEST_F(ConfigTest, ErrorsNameTheFileTheLineAndTheCause) {
  struct Case {
    const char* original;
    const char* replacement;
    int line;
    const char* cause;
  };
  for (const Case& error : std::initializer_list<Case>{
           {"floor =", "flor =", 12, R"(unknown key "flor" in [[tenant]])"},
           {"[trading]", "[trade]", 6, R"(unknown key "trade")"},
           {"8GiB", "33GiB", 12, R"(floor 33 GiB of tenant "carts" is above its size 32 GiB)"},
           {"search", "carts", 14, R"(duplicate tenant name "carts": line 9)"},
           {"11212", "11211", 15, R"(duplicate port 11211: tenant "carts" (line 10))"},
           {"127.0.0.1:11212", "localhost:7401", 15, "duplicate port 7401: admin_listen (line 4)"},
           {"65MiB", "3MiB", 16, "below the minimum of 4 pages"},
           {"65MiB", "100TiB", 16, "raise page_size"},
           {R"("65MiB")", "65", 16, R"(invalid size "65")"},
           {R"("65MiB")", "65MiB", 16, "need quotes"},
           {R"("65MiB")", "\u201c65MiB\u201d", 16, "typographic quotes"},
           {"floor =", "floor =\u00a0", 12, "no-break space"},
           {"\n", "\r", 1, "not with CR alone"},
           {R"(size = "65MiB")", "", 13, R"(lacks the required key "size")"},
           {"floor =", "SIZE =", 12, R"(duplicate key "size": line 11)"},
           {"127.0.0.1:11211", "0.0.0.0:11211", 10, "allow or password_file is required"},
           {"127.0.0.1:7400", "0.0.0.0:7400", 3, "cluster_key_file is required"},
           {R"(floor = "8GiB")", "allow = []", 12, "allow is empty"},
           {R"(floor = "8GiB")", "allow = [\n'10.0.0.0/40']", 13, "invalid network"},
           {R"(floor = "8GiB")", "weight = nan", 12, "out of range"},
           {R"(floor = "8GiB")", "password_file = 'absent'", 12, "absent: No such file"},
           {R"(floor = "8GiB")", "max_value_size = '65MiB'", 12, "out of range"},
           {R"("65MiB")", "'65MiB'\nmax_value_size = '33MiB'", 17, "above half of its size 65 MiB"},
           {R"(floor = "8GiB")", "idle_timeout = '0s'", 12, "out of range"},
           {"local", "global", 7, R"(invalid mode "global")"},
           {"seeds", "page_size = '3MiB'\nseeds", 5, "not a power of two"},
           {"seeds", "worker_threads = 0\nseeds", 5, "out of range"},
           {"carts", "a\\u009b2J", 9, "control character"},
           {"carts", "a\\nb", 9, "control character"}}) {
    EXPECT_THAT(get_error(replace_text(error.original, error.replacement)),
                AllOf(HasSubstr(fmt::format("server.toml:{}: ", error.line)), HasSubstr(error.cause)));
  }
}

TEST_F(ConfigTest, RefusesInputBeyondTheLimits) {
  std::string dotted_key = "a";
  for (int i = 0; i < 200'000; ++i) dotted_key += ".a";
  for (const std::string& text :
       {dotted_key + "= 1", "[" + dotted_key + "]", "a = " + std::string(200'000, '[')}) {
    EXPECT_THAT(get_error(text), HasSubstr("nested"));
  }
  create_file("large.toml", std::string(17 * kMiB, '#'));
  EXPECT_THAT(load_config(directory_ / "large.toml").error(), HasSubstr("size limit"));
  EXPECT_THAT(load_config(directory_).error(), HasSubstr("Is a directory"));
}

TEST_F(ConfigTest, CountsTheDotsOfKeysOnly) {
  std::string deep_table = "{a";
  for (int i = 0; i < 200'000; ++i) deep_table += ".a";
  deep_table += " = 1}";
  for (const char* element : {"\"\"\"\n#\"\"\"", "'''\n#''''", R"("\"#")", R"('\')"}) {
    EXPECT_THAT(get_error(fmt::format("a = [{}, {}]", element, deep_table)), HasSubstr("nested")) << element;
  }
  const std::string dots(300, '.');
  EXPECT_THAT(get_error(fmt::format("a = ['{0}', \"{0}\"] # {0} b = 1", dots)), HasSubstr("unknown key"));
}

TEST_F(ConfigTest, ReadsSecretsRelativeToTheFile) {
  create_file("new.key", "\ufeff0123456789abcdef\r\n");
  create_file("old.key", "fedcba9876543210");
  create_file("users", "# Comment\r\nshop:pass:word\r\n\r\n");
  const Config config =
      parse_text(replace_text("seeds",
                              "cluster_key_file = 'new.key'\nsecondary_cluster_key_file = 'old.key'\nseeds") +
                 "password_file = 'users'")
          .value();
  EXPECT_THAT(config.node.cluster_keys, ElementsAre("0123456789abcdef", "fedcba9876543210"));
  EXPECT_THAT(config.tenants[1].credentials, ElementsAre(Credential{"shop", "pass:word"}));
  EXPECT_EQ(parse_text(format_config(config)), config);
}

TEST_F(ConfigTest, ErrorsDoNotQuoteSecrets) {
  create_file("secret", "hunter2");
  EXPECT_THAT(get_error(replace_text("seeds", "cluster_key_file = 'secret'\nseeds")),
              AllOf(HasSubstr("needs at least 16"), Not(HasSubstr("hunter2"))));
  EXPECT_THAT(get_error(std::string(kValidText) + "password_file = 'secret'"),
              AllOf(HasSubstr("secret:1: expected USER:PASSWORD"), Not(HasSubstr("hunter2"))));
}

TEST_F(ConfigTest, WildcardListenersAdvertiseAReachableHost) {
  const Config config =
      parse_text(replace_text(R"("127.0.0.1:7401")", "'0.0.0.0:7401'\npeer_advertise = 'cache-017:9000'"))
          .value();
  EXPECT_EQ(config.node.admin_advertise, (HostPort{"cache-017", 7401}));
}

TEST_F(ConfigTest, OnlyLiveSettingsAreReloadable) {
  const Config current = parse_text(kValidText).value();
  EXPECT_TRUE(check_reloadable(current, parse_text(replace_text("local", "off")).value()));
  EXPECT_EQ(check_reloadable(current, parse_text(replace_text("7401", "7402")).value()).error(),
            "changing admin_listen requires a restart");
}

TEST_F(ConfigTest, ThePoolMustFitEachMemoryLimit) {
  const Config config{.tenants = {{.size_bytes = 256 * kMiB}}};
  EXPECT_EQ(fit_to_memory(config, {}), config);
  EXPECT_THAT(fit_to_memory(config, {.machine_bytes = 280 * kMiB}).error(),
              HasSubstr("machine's memory of 280 MiB"));
  EXPECT_THAT(fit_to_memory(config, {.cgroup_bytes = 280 * kMiB}).error(),
              HasSubstr("cgroup's memory of 280 MiB"));
  EXPECT_THAT(fit_to_memory(config, {.address_space_bytes = 400 * kMiB}).error(),
              HasSubstr("(ulimit -v) of 400 MiB"));
}

TEST_F(ConfigTest, TheMetadataOfSmallPagesMustFitTheMemoryLimit) {
  Config config{.tenants = {{.size_bytes = 4096 * kMiB}}};
  const MemoryLimits limits{.cgroup_bytes = 4250 * kMiB};
  EXPECT_TRUE(fit_to_memory(config, limits));
  config.node.page_bytes = 16 * kKiB;
  EXPECT_FALSE(fit_to_memory(config, limits));
}

TEST(CredentialsTest, SpacesAroundTheColonAreIgnored) {
  EXPECT_THAT(parse_credentials("a: 1\nb :\t2: 3\n", "passwords").value(),
              testing::ElementsAre(Credential{"a", "1"}, Credential{"b", "2: 3"}));
}

TEST(CredentialsTest, AnyLineEndSeparatesUsersAndUtf16IsRejected) {
  EXPECT_THAT(parse_credentials("a:1\rb:2\r\nc:3\n", "passwords").value(),
              testing::ElementsAre(Credential{"a", "1"}, Credential{"b", "2"}, Credential{"c", "3"}));
  EXPECT_THAT(parse_credentials("a:1\r\nb\r\n", "passwords").error(), HasSubstr("passwords:2:"));
  EXPECT_THAT(parse_credentials(std::string("a\0:\0p\0", 6), "passwords").error(), HasSubstr("UTF-16"));
}

TEST_F(ConfigTest, BuffersShrinkToTheMemoryThatRemains) {
  const Config config{
      .tenants = {{.size_bytes = 250 * kMiB}, {.size_bytes = 250 * kMiB, .max_buffered_bytes = 24 * kMiB}}};
  const Config fitted = fit_to_memory(config, {.cgroup_bytes = (500 + 34 + 48) * kMiB}).value();
  EXPECT_EQ(fitted.tenants[0].max_buffered_bytes, 34 * kMiB);
  EXPECT_EQ(fitted.tenants[1].max_buffered_bytes, 14 * kMiB);
  EXPECT_LT(fitted.tenants[0].max_training_bytes, 5 * kMiB);
  EXPECT_EQ(fit_to_memory(config, {.cgroup_bytes = kGiB}).value().tenants[0].max_training_bytes, 64 * kMiB);
}

TEST_F(ConfigTest, BorrowedMetadataGetsHalfOfTheSpareMemoryAlsoAfterAReload) {
  const Config config{.tenants = {{.size_bytes = 250 * kMiB}}};
  EXPECT_EQ(fit_to_memory(config, {.cgroup_bytes = 300 * kMiB}).value().max_metadata_bytes, 0);
  EXPECT_EQ(
      fit_to_memory(config, {.cgroup_bytes = (250 + 29 + 64 + 48 + 100) * kMiB}).value().max_metadata_bytes,
      50 * kMiB);
  const MemoryLimits limits{.address_space_bytes = 2 * kGiB};
  const Config started = fit_to_memory(config, limits).value();
  EXPECT_EQ(fit_to_memory(config, limits, get_max_pool_bytes(started, limits)), started);
}

TEST_F(ConfigTest, ATrainingTakesOnlyWhatItCanUseFromTheMetadataBudget) {
  Config config{.tenants = {{.size_bytes = 50 * kMiB, .max_buffered_bytes = 4 * kMiB}}};
  const MemoryLimits limits{.cgroup_bytes = (50 + 25 + 4 + 32) * kMiB};
  EXPECT_EQ(fit_to_memory(config, limits).value().max_metadata_bytes, (32 - 3) * kMiB / 2);
  config.tenants[0].compresses_values = false;
  config.tenants[0].uses_replicas = !config.tenants[0].uses_replicas;
  config.node.rack = "r17";
  EXPECT_EQ(fit_to_memory(config, limits).value().max_metadata_bytes, 16 * kMiB);
}

TEST_F(ConfigTest, AReloadCountsTheMetadataInUse) {
  const Config config{.tenants = {{.size_bytes = 250 * kMiB}}};
  const MemoryLimits limits{.cgroup_bytes = (250 + 29 + 64) * kMiB};
  const Config fitted = fit_to_memory(config, limits, 0, 60 * kMiB).value();
  EXPECT_EQ(fitted.tenants[0].max_buffered_bytes, 4 * kMiB);
  EXPECT_EQ(fitted.max_metadata_bytes, 60 * kMiB);
  const Result<Config> rejected = fit_to_memory(config, limits, 0, 61 * kMiB);
  ASSERT_FALSE(rejected);
  EXPECT_THAT(rejected.error(), HasSubstr("61 MiB for the metadata of borrowed memory"));
}

TEST_F(ConfigTest, AFullMetadataBudgetDoesNotAffectTheReloadOfAnUnchangedFile) {
  const Config config{.tenants = {{.size_bytes = 250 * kMiB}}};
  for (uint64_t limit_bytes = 500 * kMiB; limit_bytes < kGiB; limit_bytes += 7 * kMiB) {
    for (const MemoryLimits& limits :
         {MemoryLimits{.cgroup_bytes = limit_bytes - (200 * kMiB)},
          MemoryLimits{.address_space_bytes = limit_bytes + (config.node.worker_threads * 16 * kMiB)}}) {
      const Config started = fit_to_memory(config, limits).value();
      const Config reloaded =
          fit_to_memory(config, limits, get_max_pool_bytes(started, limits), started.max_metadata_bytes)
              .value();
      EXPECT_EQ(reloaded.tenants[0].max_buffered_bytes, started.tenants[0].max_buffered_bytes);
      EXPECT_EQ(get_training_bytes(reloaded.tenants[0]), get_training_bytes(started.tenants[0]));
      EXPECT_EQ(reloaded.max_metadata_bytes, started.max_metadata_bytes);
      EXPECT_THAT(describe_changes(started, reloaded), testing::IsEmpty());
    }
  }
}

TEST_F(ConfigTest, BuffersKeepTheSizeOfOneBorrowedValue) {
  Config config{.tenants = {{.size_bytes = 250 * kMiB, .max_value_bytes = 48 * kMiB}}};
  EXPECT_EQ(
      fit_to_memory(config, {.cgroup_bytes = (250 + 29 + 48) * kMiB}).value().tenants[0].max_buffered_bytes,
      48 * kMiB);
  EXPECT_FALSE(fit_to_memory(config, {.cgroup_bytes = (250 + 29 + 47) * kMiB}));
  config.tenants[0].max_remote_bytes = 0;
  EXPECT_TRUE(fit_to_memory(config, {.cgroup_bytes = (250 + 29 + 4) * kMiB}));
}

TEST_F(ConfigTest, TheLowestCgroupMemoryLimitApplies) {
  EXPECT_EQ(read_memory_limits(directory_).cgroup_bytes, UINT64_MAX);
  create_file("proc/self/cgroup", "4:memory:/legacy\n0::/system.slice/memtide.service\n");
  create_file("sys/fs/cgroup/system.slice/memtide.service/memory.max", "max\n");
  create_file("sys/fs/cgroup/system.slice/memory.max", "2000\n");
  EXPECT_EQ(read_memory_limits(directory_).cgroup_bytes, 2000U);
  create_file("sys/fs/cgroup/system.slice/memtide.service/memory.high", "1500\n");
  EXPECT_EQ(read_memory_limits(directory_).cgroup_bytes, 1500U);
  create_file("sys/fs/cgroup/memory/legacy/memory.limit_in_bytes", "1000\n");
  EXPECT_EQ(read_memory_limits(directory_).cgroup_bytes, 1000U);
}

TEST_F(ConfigTest, CpuQuotasAreRoundedUp) {
  const uint32_t affinity_count = count_available_cpus(directory_);
  create_file("proc/self/cgroup", "3:cpu,cpuacct:/legacy\n0::/pod/container\n");
  create_file("sys/fs/cgroup/pod/container/cpu.max", "max 100000\n");
  create_file("sys/fs/cgroup/cpu,cpuacct/legacy/cpu.cfs_quota_us", "-1\n");
  create_file("sys/fs/cgroup/cpu,cpuacct/legacy/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(count_available_cpus(directory_), affinity_count);
  create_file("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
  EXPECT_EQ(count_available_cpus(directory_), std::min(affinity_count, 2U));
  create_file("sys/fs/cgroup/cpu,cpuacct/legacy/cpu.cfs_quota_us", "20000\n");
  EXPECT_EQ(count_available_cpus(directory_), 1U);
}

}  // namespace
}  // namespace memtide
