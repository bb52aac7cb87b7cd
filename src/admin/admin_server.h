// The admin HTTP interface: health, status, ledger, metrics, dashboard and operator commands, on one thread.
#pragma once

#include <memory>

#include "admin/backend.h"
#include "admin/usage/usage_recorder.h"
#include "base/result.h"
#include "base/system/listening_socket.h"

namespace memtide {

class AdminServer {
 public:
  // Listens on the configuration's admin_listen. /healthz answers 200 unless the server is waiting, so start
  // it after the tenants. `backend` and `usage` must answer calls until the server is destroyed. `sockets`
  // are those of the previous program, if there is one.
  static Result<std::unique_ptr<AdminServer>> start(AdminBackend& backend, UsageRecorder& usage,
                                                    ListeningSockets sockets = {});

  // Closes all connections and joins the thread.
  virtual ~AdminServer() = default;

  // For an upgrade. Waits for the commands in progress. Until the result is destroyed, new connections stay
  // in the kernel's queue, and no command starts.
  [[nodiscard]] virtual std::shared_ptr<void> pause_requests() = 0;
  virtual const ListeningSockets& get_sockets() const = 0;
  // Logs and answers the command that has started this program, and closes its connection.
  virtual void finish_upgrade(const Envelope& envelope, Duration pause) = 0;
};

}  // namespace memtide
