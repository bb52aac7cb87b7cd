// Encrypts a complete overflow segment and starts its upload. The local copy stays.
#pragma once

#include <memory>
#include <utility>

#include "cache/cleaner/job.h"

namespace memtide {

class SegmentUploader final : public Job {
 public:
  SegmentUploader(const Segment& segment, std::unique_ptr<UploadTicket> ticket) : ticket_(std::move(ticket)) {
    result_.sources = {{make_handle(segment)}};
  }

  Progress run_step(const JobContext& context) override {
    Segment* segment = context.store.get_log().find_live_segment(result_.sources.front().handle);
    if (segment == nullptr) return Progress::kFinished;
    if (!context.store.get_log().is_complete(*segment)) return Progress::kPolling;
    return context.remote_tier.try_start_upload(std::move(ticket_), *segment, context.state.sealer,
                                                context.now)
               ? Progress::kFinished
               : Progress::kRefused;
  }

 private:
  std::unique_ptr<UploadTicket> ticket_;
};

}  // namespace memtide
