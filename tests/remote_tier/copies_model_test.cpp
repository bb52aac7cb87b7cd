// The Log and the RemoteTier against a model of each segment's records, under random jobs and trades. Segment
// ids, local slots, leased slots and pages are all reused many times.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "base/hash.h"
#include "base/system/parallel.h"
#include "cache/remote/remote_tier.h"
#include "tools/sim/cache/fake_network.h"

namespace memtide {
namespace {

constexpr uint32_t kPageBytes = 16 * kKiB;
constexpr uint32_t kLocalPageCount = 64;
constexpr uint32_t kMaxThreadCount = 4;
constexpr Incarnation kLenderCount = 3;
constexpr PageIndex kPagesPerLender = 12;
constexpr uint64_t kHashSeed = 42;

// What the jobs share.
struct Tenant {
  explicit Tenant(uint64_t seed) : network(seed) {
    for (PageIndex page = 0; page < kLocalPageCount; ++page) log.add_pages({&page, 1});
    for (Incarnation incarnation = 1; incarnation <= kLenderCount; ++incarnation)
      lenders.emplace_back(std::make_shared<Lender>(incarnation, ""))->set_lease_deadline(TimePoint::max());
  }

  TimePoint get_time() const { return TimePoint(std::chrono::milliseconds(milliseconds)); }

  // A lease of a page that is still held replaces the earlier one.
  void lease_page(uint64_t number) {
    const std::scoped_lock lock(trade_mutex);
    const RemotePage page{lenders[number % kLenderCount],
                          static_cast<PageIndex>(number / kLenderCount % kPagesPerLender), ++last_generation};
    tier.add_remote_pages({&page, 1});
  }

  void run_maintenance() {
    network.deliver_transfer();
    tier.try_start_move(get_time());
    FinishedTransfers finished = tier.finish_transfers(get_time());
    log.take_changes();
    log.reclaim_slots();
    const std::scoped_lock lock(result_mutex);
    for (const auto& [segment, has_succeeded] : finished.uploads) uploads[segment.sequence] = has_succeeded;
    for (FinishedRead& read : finished.reads) reads[read.id] = std::move(read.bytes);
  }

  const Geometry geometry{kPageBytes, kLocalPageCount};
  PageArena arena{kPageBytes, kLocalPageCount};
  ReclamationEpochs epochs{kMaxThreadCount};
  FakeNetwork network;
  std::vector<std::shared_ptr<Lender>> lenders;
  Log log{geometry, arena, epochs, {}, 1};
  RemoteTier tier{geometry, {.secret = kHashSeed}, log, network};
  std::atomic<int64_t> milliseconds{0};
  std::mutex head_mutex;  // Gives a job the overflow head to itself.
  std::mutex trade_mutex;
  LeaseGeneration last_generation = 0;
  std::mutex result_mutex;
  std::map<uint64_t, bool> uploads;
  std::map<ReadId, TransferBuffer> reads;
};

// Runs random operations on segments of its own.
class RandomJob {
 public:
  RandomJob(Tenant& tenant, uint32_t thread_index, uint64_t seed)
      : tenant_(tenant), thread_index_(thread_index), random_(seed) {}

  void run_step() {
    tenant_.epochs.enter_section(thread_index_);
    ++tenant_.milliseconds;
    tenant_.run_maintenance();
    finish_rewrite();
    if (segments_.size() < kMaxSegmentCount && random_() % 3 == 0) create_segment();
    if (!segments_.empty()) change_segment(random_() % segments_.size());
    if (random_() % 20 == 0) trade_pages();
    tenant_.epochs.leave_section(thread_index_);
  }

  // Requires that no other job runs.
  void free_segments() {
    for (int step = 0; step < 1000; ++step) {
      tenant_.run_maintenance();
      finish_rewrite();
    }
    while (!segments_.empty()) free_segment(0);
  }

  uint64_t get_verified_count() const { return verified_count_; }
  uint64_t get_output_count() const { return output_count_; }

 private:
  static constexpr size_t kMaxSegmentCount = 24;

  struct ModelSegment {
    Segment* segment = nullptr;
    uint64_t sequence = 0;
    std::map<uint32_t, std::string> records;  // By offset.
  };

  static KeyDigest make_digest(const std::string& bytes) {
    const std::string_view key = Record(bytes.data()).get_key();
    return KeyDigest::make_for_key(key, hash_bytes(key, kHashSeed), kHashSeed);
  }

  void create_segment() {
    const std::scoped_lock lock(tenant_.head_mutex);
    const Placement placement{.kind = SegmentKind::kOverflow, .deadline = static_cast<int>(random_() % 100)};
    if (!tenant_.log.open_segment(placement, 1)) return;
    ModelSegment model;
    for (const size_t max_value_bytes = 1 << (random_() % 10);;) {
      const std::string key = std::to_string(random_());
      const std::string value(random_() % max_value_bytes, key.back());
      const Item item{.key = key, .value = value, .expiry = static_cast<UnixSeconds>(random_() % 3)};
      const uint32_t byte_count = Record::get_encoded_size(item, value.size());
      const Reservation space =
          tenant_.log.try_reserve(placement, byte_count + kSealTagBytes, byte_count + kSealTagBytes);
      if (!space) break;
      Record::encode_item(space.address, item, {});
      model.segment = space.segment;
      model.sequence = space.segment->sequence;
      model.records[space.offset].assign(space.address, byte_count);
    }
    tenant_.log.close_segment(*model.segment);
    segments_.push_back(std::move(model));
  }

  void free_segment(size_t index) {
    Segment& segment = *segments_[index].segment;
    tenant_.tier.free_segment(segment);
    if (segment.state == SegmentState::kDropped) tenant_.log.free_segment(segment);
    segments_.erase(segments_.begin() + static_cast<ptrdiff_t>(index));
  }

  void change_segment(size_t index) {
    const ModelSegment& model = segments_[index];
    Segment& segment = *model.segment;
    ASSERT_EQ(segment.sequence, model.sequence);
    const TimePoint now = tenant_.get_time();
    const uint64_t choice = random_() % 16;
    if (choice == 0 || !tenant_.log.is_live(segment)) return free_segment(index);
    if (segment.state == SegmentState::kRemote) {
      verify_segment(model);
      if (choice < 4) start_rewrite(model);
    } else if (choice == 1) {
      tenant_.tier.try_drop_remote_copies(segment);
    } else if (choice < 8) {
      tenant_.tier.try_drop_local_copy(segment, now);
    } else if (auto ticket =
                   segment.state == SegmentState::kLocal ? tenant_.tier.try_reserve_upload(now) : nullptr) {
      tenant_.tier.try_start_upload(std::move(ticket), segment, sealer_, now);
    }
  }

  // Reads as a worker does. A read may fail only if the copies have changed since it began.
  void verify_segment(const ModelSegment& model) {
    const Segment& segment = *model.segment;
    const RemoteLocation location = tenant_.log.get_remote_location(segment);
    std::string image(segment.get_used_bytes(), 0);
    if (!tenant_.network.read(location.lender->get_incarnation(), location.page, location.offset, image))
      return;
    for (const auto& [offset, bytes] : model.records) {
      const DirectoryRecord entry = tenant_.log.get_directories().find_record(segment, offset).value();
      ASSERT_EQ(entry.digest, make_digest(bytes));
      ASSERT_EQ(entry.expiry, Record(bytes.data()).get_expiry());
      const std::optional<Record> record = tenant_.tier.decrypt_record(
          sealer_, segment, offset, std::span(image).subspan(offset, entry.stored_bytes));
      if (!record &&
          (segment.copy_version != location.copy_version || segment.state != SegmentState::kRemote))
        return;
      ASSERT_TRUE(record);
      ASSERT_EQ(std::string_view(record->data(), record->get_size()), bytes);
    }
    ++verified_count_;
  }

  // Copies about half of the records to an output.
  void start_rewrite(const ModelSegment& model) {
    if (output_ || output_model_.segment != nullptr) return;
    extents_.clear();
    for (const auto& [offset, bytes] : model.records) {
      if (extents_.empty() || random_() % 2 == 0)
        extents_.push_back(
            {make_handle(*model.segment), offset, static_cast<uint32_t>(bytes.size()) + kSealTagBytes});
    }
    auto ticket = tenant_.tier.try_reserve_upload(tenant_.get_time());
    if (ticket) output_ = tenant_.tier.try_reserve_output(std::move(ticket), 0, extents_.size());
    read_id_ = output_ ? tenant_.tier.try_start_read(extents_, tenant_.get_time()) : std::nullopt;
    if (!read_id_) output_.reset();
  }

  void finish_rewrite() {
    std::unique_lock lock(tenant_.result_mutex);
    if (const auto upload = tenant_.uploads.extract(output_model_.sequence)) {
      if (upload.mapped()) segments_.push_back(output_model_);
      output_count_ += upload.mapped() ? 1 : 0;
      output_model_ = {};
    }
    const auto read = tenant_.reads.extract(read_id_.value_or(0));
    lock.unlock();
    if (!read) return;
    std::unique_ptr<RemoteOutput> output = std::move(output_);
    const auto source =
        std::ranges::find(segments_, extents_.front().segment.sequence, &ModelSegment::sequence);
    if (!read.mapped() || source == segments_.end()) return;
    output_model_ = {&output->get_segment(), output->get_segment().sequence};
    for (char* bytes = read.mapped().get(); const SegmentExtent& extent : extents_) {
      const std::optional<Record> record =
          tenant_.tier.decrypt_record(sealer_, *source->segment, extent.offset,
                                      {std::exchange(bytes, bytes + extent.byte_count), extent.byte_count});
      ASSERT_TRUE(record);
      const DirectoryRecord entry =
          tenant_.log.get_directories().find_record(*source->segment, extent.offset).value();
      output_model_.records[output->append_record(sealer_, *record, entry)] =
          source->records.at(extent.offset);
    }
    tenant_.tier.start_upload(std::move(output), tenant_.get_time());
  }

  void trade_pages() {
    const Incarnation lender = 1 + (random_() % kLenderCount);
    const PageIndex page = random_() % kPagesPerLender;
    const uint64_t choice = random_() % 100;
    if (choice < 70) {
      tenant_.lease_page(random_());
    } else if (choice < 85) {
      tenant_.tier.release_remote_pages(lender, 1 + (random_() % 3));
    } else if (choice < 92) {
      tenant_.tier.cancel_remote_release(lender, 1);
    } else if (choice < 99) {
      tenant_.tier.drop_remote_pages(lender, {&page, 1}, Cause::kRecalled, [](const Segment&) {});
    } else {
      const std::scoped_lock lock(tenant_.head_mutex);
      tenant_.log.flush_segments();
    }
  }

  Tenant& tenant_;
  const uint32_t thread_index_;
  std::mt19937_64 random_;
  RecordSealer sealer_;
  std::vector<ModelSegment> segments_;
  std::vector<SegmentExtent> extents_;
  std::optional<ReadId> read_id_;
  std::unique_ptr<RemoteOutput> output_;
  ModelSegment output_model_;  // While its upload is in flight.
  uint64_t verified_count_ = 0;
  uint64_t output_count_ = 0;
};

void expect_no_leak(Tenant& tenant) {
  for (int step = 0; step < 1000; ++step) tenant.run_maintenance();
  const RemoteStatus status = tenant.tier.get_status(tenant.get_time());
  EXPECT_EQ(status.upload_count + status.move_count + status.read_count + status.clean_count, 0);
  EXPECT_EQ(status.free_slot_count, status.page_count * tenant.geometry.slots_per_page);
  EXPECT_EQ(tenant.network.get_reserved_bytes(), 0);
  for (const auto& lender : tenant.lenders) {
    tenant.tier.release_remote_pages(lender->get_incarnation(), kPagesPerLender);
    tenant.tier.drop_remote_pages(lender->get_incarnation(), {}, Cause::kRecalled, [](const Segment&) {});
    tenant.run_maintenance();
    EXPECT_EQ(lender.use_count(), 1);
  }
  EXPECT_EQ(tenant.log.get_status().free_slot_count, kLocalPageCount * tenant.geometry.slots_per_page);
}

class CopiesModelTest : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {};

TEST_P(CopiesModelTest, EveryCopyHoldsItsSegmentAndNothingLeaks) {
  const auto [thread_count, seed] = GetParam();
  Tenant tenant(seed);
  tenant.network.set_faults({.failure_rate = 0.1, .refusal_rate = 0.05});
  std::deque<RandomJob> jobs;
  for (uint32_t index = 0; index < thread_count; ++index)
    jobs.emplace_back(tenant, index, (seed * kMaxThreadCount) + index);
  run_in_parallel(thread_count, thread_count, [&](uint32_t index) {
    for (uint32_t step = 0; step < 20'000 / thread_count && !HasFailure(); ++step) jobs[index].run_step();
  });
  uint64_t verified_count = 0;
  uint64_t output_count = 0;
  for (RandomJob& job : jobs) {
    job.free_segments();
    verified_count += job.get_verified_count();
    output_count += job.get_output_count();
  }
  expect_no_leak(tenant);
  if (thread_count > 1) return;  // A descheduled thread delays all reclamation, so the counts vary.
  EXPECT_GT(verified_count, 1000);
  EXPECT_GT(output_count, 100);
  EXPECT_GT(tenant.tier.get_status(tenant.get_time()).moved_count, 20);
}

INSTANTIATE_TEST_SUITE_P(ThreadsAndSeeds, CopiesModelTest,
                         testing::Combine(testing::Values(1, kMaxThreadCount), testing::Values(1, 2, 3)));

// Nothing guards the old slot's bytes after the move, so they must not be taken for damaged records.
TEST(JobReadTest, AReadThatAMoveHasOvertakenFails) {
  Tenant tenant(1);
  tenant.lease_page(0);
  const Placement placement{.kind = SegmentKind::kOverflow};
  ASSERT_TRUE(tenant.log.open_segment(placement, 27));
  const Reservation space = tenant.log.try_reserve(placement, 27, 27);
  Record::encode_item(space.address, {.key = "k"}, {});
  Segment& segment = *space.segment;
  tenant.log.close_segment(segment);
  ASSERT_TRUE(tenant.tier.try_start_upload(tenant.tier.try_reserve_upload({}), segment, RecordSealer(), {}));
  tenant.run_maintenance();
  ASSERT_TRUE(tenant.tier.try_drop_local_copy(segment, {}));
  tenant.lease_page(1);
  tenant.tier.release_remote_pages(1, 1);
  tenant.run_maintenance();  // Starts the move's read,
  tenant.run_maintenance();  // and then its write.
  const SegmentExtent extent{make_handle(segment), 0, 27};
  const ReadId id = tenant.tier.try_start_read({&extent, 1}, {}).value();
  tenant.run_maintenance();
  ASSERT_EQ(tenant.tier.get_status({}).moved_count, 1);
  tenant.run_maintenance();
  EXPECT_EQ(tenant.reads.at(id), nullptr);
}

// Each upload needs most of a slot for its directory, and the clients have taken all that they may.
TEST(DirectoryReserveTest, UploadsContinueWithoutAFreeSlot) {
  Tenant tenant(1);
  const RecordSealer sealer;
  for (uint64_t number = 0; number < kLenderCount * kPagesPerLender; ++number) tenant.lease_page(number);
  const Placement placement{.kind = SegmentKind::kOverflow};
  std::vector<Segment*> segments;
  const auto fill_free_slots = [&] {
    while (tenant.log.open_segment(placement, 27)) {
      while (const Reservation space = tenant.log.try_reserve(placement, 27, 27)) {
        Record::encode_item(space.address, {.key = "k"}, {});
        if (space.offset == 0) segments.push_back(space.segment);
      }
    }
  };
  for (size_t index = 0; index < 100; ++index) {
    fill_free_slots();
    ASSERT_EQ(tenant.log.get_status().free_slot_count, 0);
    ASSERT_TRUE(
        tenant.tier.try_start_upload(tenant.tier.try_reserve_upload({}), *segments[index], sealer, {}));
    tenant.run_maintenance();
    ASSERT_TRUE(tenant.tier.try_drop_local_copy(*segments[index], {}));
    tenant.run_maintenance();
  }
}

}  // namespace
}  // namespace memtide
