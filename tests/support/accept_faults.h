// Makes the frontend's calls of accept4 fail. Lowering RLIMIT_NOFILE would also fail the pipe with which
// UBSan checks an object's type, on any thread.
#pragma once

#include <sys/socket.h>

namespace memtide {

// The next `failure_count` calls fail with `error_number`, and leave their connection in the accept queue.
void inject_accept_failures(int error_number, int failure_count);

int count_pending_accept_failures();

// The linker's option --wrap=accept4 defines these symbol names.
decltype(accept4) call_real_accept asm("__real_accept4");
decltype(accept4) call_wrapped_accept asm("__wrap_accept4");

}  // namespace memtide
