// One step of the CompressionMaintainer. It claims no segment, and leaves garbage as a client would.
#pragma once

#include "cache/cleaner/job.h"
#include "cache/maintainer/compression_maintainer.h"

namespace memtide {

class CompressionJob final : public Job {
 public:
  CompressionJob(CompressionMaintainer& maintainer, const MaintenanceConditions& conditions)
      : maintainer_(maintainer), conditions_(conditions) {}

  Progress run_step(const JobContext& context) override {
    return maintainer_.run_step(conditions_, context.state) == MaintenanceStatus::kWorking
               ? Progress::kFinished
               : Progress::kRefused;
  }

 private:
  CompressionMaintainer& maintainer_;
  const MaintenanceConditions conditions_;
};

}  // namespace memtide
