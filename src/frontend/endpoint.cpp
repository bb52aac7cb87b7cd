#include "frontend/endpoint.h"

#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <chrono>
#include <future>
#include <string_view>
#include <utility>

namespace memtide {
namespace {

namespace asio = boost::asio;

// After a failed accept, such as with EMFILE. The connection stays in the kernel's backlog meanwhile.
constexpr Duration kAcceptBackoff = std::chrono::milliseconds(20);

// A tenant may hold this many descriptors for each one that is still free. One tenant can therefore take
// four fifths of the free descriptors, and a flood always leaves some to the others.
constexpr uint64_t kHeldPerFreeDescriptor = 4;

template <typename Function>
auto run_and_wait(asio::io_context& context, Function function) {
  return asio::post(context, asio::use_future(std::move(function))).get();
}

void run_and_wait(Worker& worker, std::function<void()> function) {
  std::packaged_task<void()> task(std::move(function));
  std::future<void> completion = task.get_future();
  worker.post_task([task = std::move(task)]() mutable { task(); });
  completion.get();
}

// The line is informative only, so a failure to send it is ignored.
void refuse_connection(asio::ip::tcp::socket& socket, std::string_view line) {
  send(socket.native_handle(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

Endpoint::Endpoint(EndpointResources& resources, const TenantConfig& config, std::shared_ptr<Cache> cache)
    : resources_(resources),
      tenant_(std::move(cache), static_cast<uint32_t>(resources.workers.size()), resources.page_bytes),
      policy_(std::make_shared<AccessPolicy>(config)) {
  for (const auto& worker : resources.workers) {
    groups_.push_back(std::make_shared<ConnectionGroup>(*worker, tenant_, policy_));
  }
}

Endpoint::~Endpoint() {
  run_and_wait(resources_.acceptor_context, [this] { listener_.reset(); });
  for (size_t index = 0; index < groups_.size(); ++index) {
    Worker& worker = *resources_.workers[index];
    std::promise<void> closed;
    run_and_wait(worker, [&] { groups_[index]->close_connections([&closed] { closed.set_value(); }); });
    closed.get_future().wait();
    run_and_wait(worker, [&] { groups_[index].reset(); });
  }
}

Result<> Endpoint::update_config(const TenantConfig& config) {
  asio::io_context& context = resources_.acceptor_context;
  boost::system::error_code error;
  const auto addresses = Tcp::resolver(context).resolve(
      config.listen.host, std::to_string(config.listen.port), Tcp::resolver::passive, error);
  if (error) {
    return make_error("tenant {:?} cannot resolve {}: {}", config.name, to_string(config.listen),
                      error.message());
  }
  const Result<> result = run_and_wait(context, [&]() -> Result<> {
    if (!listener_ || config.listen != policy_->get_config().listen) {
      if (Result<> moved = move_listener(*addresses.begin()); !moved) {
        return moved;
      }
    }
    policy_ = std::make_shared<AccessPolicy>(config);
    for (size_t index = 0; index < groups_.size(); ++index) {
      run_and_wait(*resources_.workers[index], [&] { groups_[index]->update_policy(policy_); });
    }
    return {};
  });
  if (!result) {
    return make_error("tenant {:?} cannot listen on {}: {}", config.name, to_string(config.listen),
                      result.error());
  }
  return {};
}

Result<> Endpoint::open_listener(const Tcp::endpoint& address) {
  asio::io_context& context = resources_.acceptor_context;
  try {
    Tcp::acceptor acceptor(context, address, /*reuse_addr=*/true);
    port_ = acceptor.local_endpoint().port();
    listener_ = std::make_shared<Listener>(Listener{std::move(acceptor), asio::steady_timer(context)});
  } catch (const boost::system::system_error& error) {
    return make_error("{}", error.code().message());
  }
  accept_next_connection();
  return {};
}

Result<> Endpoint::move_listener(const Tcp::endpoint& address) {
  if (!listener_ || address.port() != port_) {
    return open_listener(address);
  }
  // A wildcard and a specific address cannot listen on one port at the same time.
  const Tcp::endpoint previous_address = listener_->acceptor.local_endpoint();
  listener_.reset();
  Result<> result = open_listener(address);
  if (!result && !open_listener(previous_address)) {
    return make_error("{}, and the previous address is lost", result.error());
  }
  return result;
}

void Endpoint::accept_next_connection() {
  const std::weak_ptr<Listener> lifetime = listener_;
  listener_->acceptor.async_accept(
      [this, lifetime](const boost::system::error_code& error, Tcp::socket socket) {
        if (lifetime.expired()) {
          return;
        }
        if (!error) {
          admit_connection(std::move(socket));
          accept_next_connection();
          return;
        }
        listener_->backoff_timer.expires_after(kAcceptBackoff);
        listener_->backoff_timer.async_wait([this, lifetime](const boost::system::error_code&) {
          if (!lifetime.expired()) {
            accept_next_connection();
          }
        });
      });
}

void Endpoint::admit_connection(Tcp::socket socket) {
  boost::system::error_code error;
  const Tcp::endpoint peer = socket.remote_endpoint(error);
  if (error) {
    return;
  }
  const IpAddress address = get_ip_address(*peer.data());
  if (!policy_->allows_address(address)) {
    tenant_.denied_connections.add(1);
    refuse_connection(socket, "CLIENT_ERROR address is not in the allow list\r\n");
    return;
  }
  const uint64_t tenant_count = tenant_.get_connection_counters().open_connections;
  const uint64_t free_count = resources_.descriptor_budget - resources_.open_connections;
  if (tenant_count >= policy_->get_config().max_connections ||
      tenant_count >= kHeldPerFreeDescriptor * free_count) {
    tenant_.rejected_connections.add(1);
    refuse_connection(socket, "ERROR Too many open connections\r\n");
    return;
  }
  // These fail only if the peer has reset the connection, which the worker then finds.
  std::ignore = socket.set_option(Tcp::no_delay(true), error);
  std::ignore = socket.set_option(Tcp::socket::keep_alive(true), error);
  tenant_.accepted_connections.add(1);
  const size_t index = select_worker();
  auto client = std::make_unique<ClientSocket>(socket.release(), address,
                                               tenant_.worker_counters[index].open_connections,
                                               resources_.open_connections);
  resources_.workers[index]->post_task([group = groups_[index].get(), client = std::move(client)]() mutable {
    group->add_connection(std::move(client));
  });
}

size_t Endpoint::select_worker() {
  const std::vector<WorkerCounters>& counters = tenant_.worker_counters;
  const size_t first_index = resources_.next_worker_index;
  size_t best_index = first_index;
  for (size_t offset = 1; offset < counters.size(); ++offset) {
    const size_t index = (first_index + offset) % counters.size();
    if (counters[index].open_connections < counters[best_index].open_connections) {
      best_index = index;
    }
  }
  resources_.next_worker_index = (best_index + 1) % counters.size();
  return best_index;
}

}  // namespace memtide
