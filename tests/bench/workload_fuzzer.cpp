// Every workload that the reader accepts must generate requests.
#include "tools/workload/request_stream.h"
#include "tools/workload/workload.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace memtide;
  const std::string text(reinterpret_cast<const char*>(data), size);
  const std::string valid_start =
      "servers = 1\nphase = [{name = 'base', duration = '1s'}, {name = 'sale', duration = '1s'}]\n"
      "[[tenant]]\nname = 'shop'\nsize = '4MiB'\nrate = 100\nkeys = 10\n";
  for (const std::string& document : {text, valid_start + text}) {
    // A directory is no trace or corpus, so the input cannot make the reader open a file.
    const auto workload =
        bench::parse_workload(document, "fuzz.toml", {.trace_path = ".", .corpus_path = "."});
    if (!workload || workload->tenants.back().size_bytes > 64 * kMiB) continue;
    bench::RequestStream stream(workload->phases, workload->tenants.back());
    bench::Batch batch;
    for (int count = 0; count < 100 && stream.generate_batch(batch); ++count) {
      if (bench::get_value_bytes(workload->tenants.back(), batch.requests.at(0).key) < bench::kMinValueBytes)
        __builtin_trap();
    }
  }
  return 0;
}
