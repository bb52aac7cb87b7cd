#include "tools/bench/systems/emulated_network.h"

#include <sched.h>

#include <future>
#include <random>

#include "base/system/file.h"
#include "tools/bench/systems/server_group.h"

namespace memtide::bench {
namespace {

constexpr auto kIpTimeout = std::chrono::seconds(120);
constexpr uint16_t kPeerPort = 7400;
constexpr uint16_t kFirstTenantPort = 11211;
constexpr const char* kClusterKeyName = "cluster.key";

std::string add_requirements(const std::string& cause) {
  return fmt::format(
      "{}\nA workload with a link needs the package iproute2, read and write access to /dev/net/tun, and "
      "network namespaces: run it as root, or with `unshare --map-root-user memtide-bench ...`",
      cause);
}

Result<> enter_new_namespace() {
  if (unshare(CLONE_NEWNET) == 0) return {};
  return make_error("cannot create a network namespace: {}", describe_errno());
}

Result<> run_ip_commands(std::vector<std::string> arguments, const std::string& commands,
                         const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "ip.batch";
  arguments.insert(arguments.end(), {"ip", "-batch", path});
  return write_file(path, commands).and_then([&] {
    return run_program(arguments, directory / "ip.log", kIpTimeout);
  });
}

}  // namespace

Result<> enter_client_namespace(const std::filesystem::path& log_directory) {
  return enter_new_namespace()
      .and_then([&] { return run_ip_commands({}, "link set lo up\n", log_directory); })
      .map_error(add_requirements);
}

Result<std::unique_ptr<EmulatedNetwork>> EmulatedNetwork::create(const Link& link,
                                                                 const PauseSchedules& schedules,
                                                                 size_t network_index,
                                                                 const std::filesystem::path& directory) {
  std::unique_ptr<EmulatedNetwork> network(
      new EmulatedNetwork(LinkModel(link, schedules), network_index, std::filesystem::absolute(directory)));
  if (const Result<> written = network->write_cluster_key(); !written) return tl::unexpected(written.error());
  for (size_t index = 0; index < schedules.size(); ++index) {
    if (const Result<> added = network->add_server(choose_mtu(link)); !added) {
      return tl::unexpected(add_requirements(added.error()));
    }
  }
  network->relay_.start_forwarding();
  return network;
}

void EmulatedNetwork::configure_servers(std::vector<Config>& configs) const {
  for (size_t index = 0; index < configs.size(); ++index) {
    NodeConfig& node = configs[index].node;
    const std::string host = get_veth_address(index, 2);
    node.peer_listen = {get_relay_address(index), kPeerPort};
    node.admin_listen = {host, kDefaultAdminPort};
    node.cluster_key_file = directory_ / kClusterKeyName;
    uint16_t port = kFirstTenantPort;
    for (TenantConfig& tenant : configs[index].tenants) {
      tenant.listen = {host, port++};
      tenant.allow = {*parse_network(get_veth_address(index, 1) + "/32")};
    }
  }
}

std::vector<std::vector<std::string>> EmulatedNetwork::list_command_prefixes() const {
  std::vector<std::vector<std::string>> prefixes;
  prefixes.reserve(namespace_files_.size());
  for (size_t index = 0; index < namespace_files_.size(); ++index) {
    prefixes.push_back({"nsenter", "--net=" + get_namespace_path(index)});
  }
  return prefixes;
}

Result<> EmulatedNetwork::write_cluster_key() const {
  std::random_device random;
  const std::filesystem::path path = directory_ / kClusterKeyName;
  return write_file(path, fmt::format("{:08x}{:08x}{:08x}{:08x}\n", random(), random(), random(), random()))
      .and_then([&]() -> Result<> {
        std::error_code error;
        std::filesystem::permissions(
            path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write, error);
        if (error) return make_error("cannot set the mode of {}: {}", path.string(), error.message());
        return {};
      });
}

Result<> EmulatedNetwork::create_server_namespace() {
  if (auto entered = enter_new_namespace(); !entered) return entered;
  if (!namespace_files_.emplace_back(std::fopen("/proc/thread-self/ns/net", "re"), std::fclose)) {
    return make_error("cannot open /proc/thread-self/ns/net: {}", describe_errno());
  }
  return relay_.add_device();
}

Result<> EmulatedNetwork::add_server(uint32_t mtu) {
  const size_t index = namespace_files_.size();
  if (auto created = std::async(std::launch::async, [this] { return create_server_namespace(); }).get();
      !created) {
    return created;
  }
  const std::string client_commands = fmt::format(
      "link add {0} mtu 65535 type veth peer name client mtu 65535 netns {1}\n"
      "address add {2}/30 dev {0}\n"
      "link set {0} up\n",
      fmt::format("server{}-{}", network_index_, index), get_namespace_path(index),
      get_veth_address(index, 1));
  const std::string server_commands = fmt::format(
      "address add {0}/30 dev client\n"
      "address add {1}/24 dev {2}\n"
      "link set lo up\n"
      "link set client up\n"
      "link set {2} mtu {3} txqueuelen 10000 up\n",
      get_veth_address(index, 2), get_relay_address(index), kRelayDeviceName, mtu);
  return run_ip_commands({}, client_commands, directory_).and_then([&] {
    return run_ip_commands(list_command_prefixes().back(), server_commands, directory_);
  });
}

std::string EmulatedNetwork::get_namespace_path(size_t server_index) const {
  return fmt::format("/proc/{}/fd/{}", getpid(), fileno(namespace_files_[server_index].get()));
}

std::string EmulatedNetwork::get_veth_address(size_t server_index, int host_number) const {
  return fmt::format("10.{}.{}.{}", network_index_ + 1, server_index, host_number);
}

}  // namespace memtide::bench
