// The admin HTTP interface: health, status, ledger, metrics, dashboard and operator commands, on one thread.
#pragma once

#include <memory>

#include "admin/backend.h"
#include "admin/usage/usage_recorder.h"
#include "base/result.h"

namespace memtide {

class AdminServer {
 public:
  // Listens on the configuration's admin_listen. /healthz answers 200 from now on, so start it after the
  // tenants are served. `backend` and `usage` must answer calls until the server is destroyed.
  static Result<std::unique_ptr<AdminServer>> start(AdminBackend& backend, UsageRecorder& usage);

  // Closes all connections and joins the thread.
  virtual ~AdminServer() = default;
};

}  // namespace memtide
