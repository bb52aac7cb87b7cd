#include "frontend/frontend.h"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <thread>
#include <utility>

#include "base/descriptor_limit.h"
#include "frontend/endpoint.h"

namespace memtide {
namespace {

// Clients never get the last quarter of the descriptors, up to this many. Peers and the admin interface do.
constexpr rlim_t kMaxReservedDescriptors = 4096;

// Returns the number of descriptors for client connections.
uint32_t compute_descriptor_budget() {
  const rlim_t descriptor_count = std::min<rlim_t>(raise_descriptor_limit(), INT32_MAX);
  return static_cast<uint32_t>(descriptor_count - std::min(descriptor_count / 4, kMaxReservedDescriptors));
}

}  // namespace

struct Frontend::Parts {
  EndpointResources resources;
  std::thread acceptor_thread;
};

Frontend::Frontend(const NodeConfig& node, const PageReaderFactory& make_page_reader)
    : parts_(std::make_unique<Parts>()) {
  EndpointResources& resources = parts_->resources;
  resources.page_bytes = node.page_bytes;
  resources.descriptor_budget = compute_descriptor_budget();
  for (uint32_t index = 0; index < node.worker_threads; ++index) {
    resources.workers.push_back(std::make_unique<Worker>(index, make_page_reader, resources.recent_writes));
  }
  parts_->acceptor_thread = std::thread([&context = resources.acceptor_context] {
    pthread_setname_np(pthread_self(), "acceptor");
    const auto work_guard = boost::asio::make_work_guard(context);
    context.run();
  });
}

Frontend::~Frontend() {
  parts_->resources.acceptor_context.stop();
  parts_->acceptor_thread.join();
}

std::unique_ptr<TenantEndpoint> Frontend::open_endpoint(const TenantConfig& config,
                                                        std::shared_ptr<Cache> cache) {
  return std::make_unique<Endpoint>(parts_->resources, config, std::move(cache));
}

}  // namespace memtide
