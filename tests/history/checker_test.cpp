#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "tools/history/checker/key_checker.h"
#include "tools/history/value_codec.h"

namespace memtide::history {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;
using enum Command;
using enum Reply;

constexpr Value kFirst{.digest = 11, .chunk_count = 1};
constexpr Value kSecond{.digest = 22, .chunk_count = 1};
constexpr Value kThird{.digest = 33, .chunk_count = 1};

// Operations on a time line. Unless a test sets it, each has its own connection.
class History {
 public:
  History& add_overlapping(int start_seconds, int end_seconds, Operation operation) {
    operation.invoked_at = TimePoint(std::chrono::seconds(start_seconds));
    operation.completed_at = TimePoint(std::chrono::seconds(end_seconds));
    if (operation.connection_id == 0)
      operation.connection_id = 1000 + static_cast<uint32_t>(operations_.size());
    operations_.push_back(operation);
    end_seconds_ = std::max(end_seconds_, end_seconds);
    return *this;
  }

  // Starts after all earlier operations have completed.
  History& add_next(const Operation& operation) {
    return add_overlapping(end_seconds_ + 1, end_seconds_ + 2, operation);
  }

  bool is_linearizable() const { return count_losses().has_value(); }

  // Returns nothing if the history is not linearizable.
  std::optional<uint32_t> count_losses() const {
    const std::optional<AnomalyCounts> counts = count_anomalies();
    return counts ? std::optional(counts->lost_items) : std::nullopt;
  }

  std::optional<AnomalyCounts> count_anomalies() const {
    KeyChecker checker;
    std::vector<uint64_t> ids(operations_.size());
    for (TimePoint now; now <= TimePoint(std::chrono::seconds(end_seconds_));
         now += std::chrono::seconds(1)) {
      for (size_t i = 0; i < operations_.size(); ++i) {
        const Operation& operation = operations_[i];
        if (operation.invoked_at == now) ids[i] = checker.record_invocation({.command = operation.command});
        if (operation.completed_at == now && !checker.record_completion(ids[i], operation))
          return std::nullopt;
      }
    }
    return checker.get_anomaly_counts();
  }

 private:
  std::vector<Operation> operations_;
  int end_seconds_ = 0;
};

Operation make_write(Command command, Value value, Reply reply = kOk) {
  return {.command = command, .reply = reply, .argument = value};
}

Operation make_hit(Value value) { return {.command = kGet, .reply = kOk, .observed = value}; }

Operation make_gets(Value value, uint64_t cas_token) {
  return {.command = kGets, .reply = kOk, .observed = value, .cas_token = cas_token};
}

Operation make_cas(Value value, Reply reply) {
  return {.command = kCas, .reply = reply, .argument = value, .observed = kFirst, .cas_token = 7};
}

Operation make_increment(uint64_t delta, uint64_t result) {
  return {.command = kIncrement, .reply = kOk, .argument = {delta}, .observed = {result}};
}

History start_with(Value value) { return History().add_next(make_write(kSet, value)); }

TEST(KeyChecker, RejectsStaleAndUnwrittenValues) {
  const History history = start_with(kFirst).add_next(make_write(kSet, kSecond));
  EXPECT_TRUE(History(history).add_next(make_hit(kSecond)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(kThird)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit({22, 1, /*flags=*/1})).is_linearizable());
}

TEST(KeyChecker, AcceptsValueAfterGetMiss) {
  for (const Command command : {kGet, kGat, kTouch}) {
    EXPECT_EQ(start_with(kFirst).add_next({command, kMiss}).add_next(make_hit(kFirst)).count_losses(), 0);
  }
}

TEST(KeyChecker, RejectsResurrectionAfterRemovalOrReportedAbsence) {
  std::vector<Operation> removals = {{kDelete, kOk},    {kDelete, kSuppressed}, {kFlushAll, kOk},
                                     {kTouch, kOk, -1}, {kSet, kServerError},   make_write(kAdd, kSecond)};
  for (const Command command : {kReplace, kAppend, kPrepend, kCas, kIncrement, kDecrement, kTouch, kDelete}) {
    removals.push_back({command, kAbsent});
  }
  for (const Operation& removal : removals) {
    History history = start_with(kFirst).add_next(removal);
    EXPECT_TRUE(history.is_linearizable()) << to_string(removal);
    EXPECT_FALSE(history.add_next(make_hit(kFirst)).is_linearizable()) << to_string(removal);
  }
}

TEST(KeyChecker, RejectsReportedPresenceOfDeletedItem) {
  for (const Operation& operation :
       {make_write(kReplace, kSecond), make_write(kAdd, kSecond, kExists), make_cas(kSecond, kExists),
        Operation{kTouch, kOk}, Operation{kDelete, kOk}}) {
    EXPECT_TRUE(start_with(kFirst).add_next(operation).is_linearizable()) << to_string(operation);
    EXPECT_FALSE(start_with(kFirst).add_next({kDelete, kOk}).add_next(operation).is_linearizable());
  }
}

TEST(KeyChecker, ConcurrentWritesTakeOneOrder) {
  const History history = History()
                              .add_overlapping(1, 4, make_write(kSet, kFirst))
                              .add_overlapping(2, 3, make_write(kSet, kSecond));
  EXPECT_TRUE(History(history).add_next(make_hit(kFirst)).is_linearizable());
  EXPECT_TRUE(History(history).add_next(make_hit(kSecond)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).add_next(make_hit(kSecond)).is_linearizable());
}

TEST(KeyChecker, RejectsLostIncrement) {
  const History history = start_with({100}).add_overlapping(3, 6, make_increment(1, 101));
  EXPECT_TRUE(History(history).add_overlapping(4, 5, make_increment(2, 103)).is_linearizable());
  EXPECT_FALSE(History(history).add_overlapping(4, 5, make_increment(2, 102)).is_linearizable());
}

TEST(KeyChecker, RejectsLostConcatenation) {
  const History history = start_with(kFirst)
                              .add_overlapping(3, 6, make_write(kAppend, kSecond))
                              .add_overlapping(4, 5, make_write(kPrepend, kThird, kSuppressed));
  const Value appended = concatenate_values(kFirst, kSecond);
  EXPECT_TRUE(History(history).add_next(make_hit(concatenate_values(kThird, appended))).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(concatenate_values(appended, kThird))).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(appended)).is_linearizable());
}

TEST(KeyChecker, AcceptsOneCasForEachToken) {
  const History history =
      start_with(kFirst).add_next(make_gets(kFirst, 7)).add_overlapping(5, 8, make_cas(kSecond, kOk));
  EXPECT_TRUE(History(history).add_overlapping(6, 7, make_cas(kThird, kExists)).is_linearizable());
  EXPECT_FALSE(History(history).add_overlapping(6, 7, make_cas(kThird, kOk)).is_linearizable());
}

TEST(KeyChecker, RejectsChangedCasToken) {
  const History history = start_with(kFirst).add_next(make_gets(kFirst, 7));
  EXPECT_FALSE(History(history).add_next(make_gets(kFirst, 8)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_cas(kSecond, kExists)).is_linearizable());
}

TEST(KeyChecker, RejectsReorderingWithinConnection) {
  for (const uint32_t reader_connection : {1, 2}) {
    const History history =
        start_with(kFirst)
            .add_overlapping(3, 6,
                             {.command = kReplace, .reply = kOk, .connection_id = 1, .argument = kSecond})
            .add_overlapping(4, 7, {.reply = kOk, .connection_id = reader_connection, .observed = kFirst});
    EXPECT_EQ(history.is_linearizable(), reader_connection == 2);
  }
}

TEST(KeyChecker, RejectsExpiredValue) {
  const History history =
      History().add_next({.command = kSet, .reply = kOk, .ttl_seconds = 5, .argument = kFirst});
  EXPECT_TRUE(History(history).add_overlapping(7, 20, make_hit(kFirst)).is_linearizable());
  EXPECT_FALSE(History(history).add_overlapping(9, 10, make_hit(kFirst)).is_linearizable());
  EXPECT_TRUE(
      History(history).add_next({kTouch, kOk}).add_overlapping(9, 10, make_hit(kFirst)).is_linearizable());
}

TEST(KeyChecker, LostWriteTakesEffectAtMostOnce) {
  History history = start_with(kFirst).add_next(make_write(kSet, kSecond, kLost)).add_next(make_hit(kFirst));
  EXPECT_TRUE(history.add_next(make_hit(kSecond)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable());
  EXPECT_FALSE(history.add_next(make_write(kSet, kThird)).add_next(make_hit(kSecond)).is_linearizable());
}

TEST(KeyChecker, AbandonedWriteCannotFollowALaterWrite) {
  for (const Command command : {kSet, kReplace, kAdd}) {
    const History history = start_with(kFirst).add_next(make_write(command, kSecond, kAbandoned));
    EXPECT_TRUE(History(history).add_next(make_hit(kFirst)).add_next(make_hit(kSecond)).is_linearizable());
    for (const Operation& later :
         {make_write(kSet, kThird), make_write(kSet, kThird, kSuppressed), make_write(kAppend, kThird),
          Operation{kDelete, kOk}, Operation{kDelete, kAbsent}, Operation{kFlushAll, kOk}}) {
      EXPECT_TRUE(History(history).add_next(later).add_next({kTouch, kAbsent}).is_linearizable());
      EXPECT_FALSE(History(history).add_next(later).add_next(make_hit(kSecond)).is_linearizable())
          << to_string(later);
    }
  }
}

TEST(KeyChecker, AbandonedWriteCanFollowASuppressedUpdateOfALostItem) {
  const History history = start_with(kFirst).add_next(make_write(kSet, kSecond, kAbandoned));
  EXPECT_EQ(History(history)
                .add_next(make_write(kPrepend, kThird, kSuppressed))
                .add_next(make_hit(kSecond))
                .count_losses(),
            1);
  EXPECT_FALSE(History(history)
                   .add_next(make_write(kReplace, kThird, kSuppressed))
                   .add_next(make_hit(kSecond))
                   .is_linearizable());
}

TEST(KeyChecker, AbandonedWriteCanFollowAWriteThatPrecededTheClose) {
  const History history = History()
                              .add_overlapping(1, 4, make_write(kSet, kFirst, kAbandoned))
                              .add_overlapping(2, 3, make_write(kSet, kSecond));
  EXPECT_TRUE(History(history).add_next(make_hit(kFirst)).is_linearizable());
}

TEST(KeyChecker, WriteThatWasRetriedBeforeItsCloseCannotTakeEffectAfterIt) {
  Operation abandoned = make_write(kSet, kFirst, kAbandoned);
  abandoned.timed_out_at = TimePoint(std::chrono::seconds(2));
  const History history =
      History().add_overlapping(1, 6, abandoned).add_overlapping(3, 4, make_write(kSet, kSecond));
  EXPECT_TRUE(History(history).add_next(make_hit(kFirst)).is_linearizable());
  EXPECT_TRUE(History(history).add_next(make_hit(kSecond)).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(kSecond)).add_next(make_hit(kFirst)).is_linearizable());
}

TEST(KeyChecker, WithoutLossesOneOfTwoRacingAddsIsStoredAndNoItemMisses) {
  const auto race_adds = [](Reply second_reply) {
    return History()
        .add_overlapping(
            1, 4,
            {.command = kAdd, .reply = kOk, .is_half_closed = true, .forbids_loss = true, .argument = kFirst})
        .add_overlapping(2, 3,
                         {.command = kAdd,
                          .reply = second_reply,
                          .is_half_closed = true,
                          .forbids_loss = true,
                          .argument = kSecond});
  };
  EXPECT_TRUE(race_adds(kExists).is_linearizable());
  EXPECT_FALSE(race_adds(kOk).is_linearizable());
  EXPECT_FALSE(
      race_adds(kExists).add_next({.command = kGet, .reply = kMiss, .forbids_loss = true}).is_linearizable());
  EXPECT_FALSE(race_adds(kExists)
                   .add_next({.command = kTouch, .reply = kAbsent, .forbids_loss = true})
                   .is_linearizable());
}

TEST(KeyChecker, OnlyAHalfClosedSetMayBeRefused) {
  for (const bool is_half_closed : {false, true}) {
    const History history = start_with(kFirst).add_next({.command = kSet,
                                                         .reply = kAbsent,
                                                         .is_half_closed = is_half_closed,
                                                         .forbids_loss = true,
                                                         .argument = kSecond});
    EXPECT_EQ(
        History(history).add_next({.command = kGet, .reply = kMiss, .forbids_loss = true}).is_linearizable(),
        is_half_closed);
    EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable());
  }
}

TEST(KeyChecker, PromptHalfClosedWriteMayNotBeRefused) {
  for (const Command command : {kSet, kReplace, kAppend}) {
    const Operation refused{.command = command,
                            .reply = kAbsent,
                            .is_half_closed = true,
                            .forbids_loss = true,
                            .argument = kSecond,
                            .previous_batch_at = TimePoint(std::chrono::seconds(10))};
    EXPECT_FALSE(start_with(kFirst).add_overlapping(10, 10, refused).is_linearizable());
    EXPECT_TRUE(start_with(kFirst).add_overlapping(10, 11, refused).is_linearizable());
    // Only a set is refused because its connection has been idle.
    EXPECT_EQ(start_with(kFirst).add_overlapping(11, 11, refused).is_linearizable(), command == kSet);
  }
}

TEST(KeyChecker, HalfClosedCasThatInvalidatesMayNotDeleteItsKey) {
  EXPECT_FALSE(start_with(kFirst)
                   .add_next({.command = kCas,
                              .reply = kAbsent,
                              .is_half_closed = true,
                              .forbids_loss = true,
                              .invalidates = true,
                              .argument = kSecond})
                   .is_linearizable());
}

TEST(KeyChecker, AnOutageExplainsTheRefusalOfALargeSetOnly) {
  for (const bool is_large : {false, true}) {
    const History history = start_with(kFirst).add_next({.command = kSet,
                                                         .reply = kAbsent,
                                                         .allows_outage = true,
                                                         .is_large = is_large,
                                                         .argument = kSecond});
    EXPECT_EQ(history.is_linearizable(), is_large);
    EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable());
    EXPECT_FALSE(History(history).add_next(make_hit(kSecond)).is_linearizable());
  }
}

TEST(KeyChecker, AnItemThatAGatMissedReturnsOnlyWithTheNewTtl) {
  const History history = start_with(kFirst).add_next({.command = kGat, .reply = kMiss, .ttl_seconds = -1});
  EXPECT_TRUE(history.is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable());
}

TEST(KeyChecker, RetriedIncrementCountsOnceOrTwiceButNotAfterASet) {
  const History history = start_with({100}).add_next(make_write(kIncrement, {1}, kAbandoned));
  EXPECT_TRUE(History(history).add_next(make_increment(1, 101)).is_linearizable());
  EXPECT_TRUE(History(history).add_next(make_increment(1, 102)).is_linearizable());
  EXPECT_TRUE(History(history).add_next(make_increment(1, 101)).add_next(make_hit({102})).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_increment(1, 102)).add_next(make_hit({103})).is_linearizable());
  EXPECT_FALSE(History(history).add_next(make_write(kSet, {7})).add_next(make_hit({8})).is_linearizable());
}

TEST(KeyChecker, AnOutageExplainsOnlyARefusedCasWithoutAnItem) {
  for (const bool allows_outage : {false, true}) {
    for (const auto& [command, reply] : {std::pair(kAdd, kExists), std::pair(kCas, kExists),
                                         std::pair(kTouch, kOk), std::pair(kDelete, kOk)}) {
      const History history =
          start_with(kFirst)
              .add_next({kDelete, kOk})
              .add_next(
                  {.command = command, .reply = reply, .allows_outage = allows_outage, .argument = kSecond});
      EXPECT_EQ(history.count_anomalies(), allows_outage && command == kCas
                                               ? std::optional(AnomalyCounts{.phantom_items = 1})
                                               : std::nullopt)
          << to_string(command);
      EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable()) << to_string(command);
      EXPECT_FALSE(History(history).add_next(make_hit(kSecond)).is_linearizable()) << to_string(command);
    }
  }
}

// The item is evicted before the add. The checker minimizes the lost items first, so it blames the increment.
TEST(KeyChecker, AnEvictionAfterASuppressedIncrementCanCountAsAPhantom) {
  for (const bool allows_outage : {false, true}) {
    const History history =
        start_with({100})
            .add_next({.command = kIncrement,
                       .reply = kSuppressed,
                       .allows_outage = allows_outage,
                       .argument = {1}})
            .add_next(
                {.command = kCas, .reply = kExists, .allows_outage = allows_outage, .argument = kSecond})
            .add_next(make_write(kAdd, kThird));
    EXPECT_EQ(history.count_anomalies(),
              (allows_outage ? AnomalyCounts{.phantom_items = 1, .invalidated_items = 1}
                             : AnomalyCounts{.lost_items = 1}));
  }
}

TEST(KeyChecker, AnOutageExplainsNoSuppressedIncrementWithoutEffect) {
  const Operation increment{.command = kIncrement,
                            .reply = kSuppressed,
                            .allows_outage = true,
                            .hides_errors = true,
                            .argument = {1}};
  EXPECT_FALSE(start_with({100}).add_next(increment).add_next(make_hit({100})).is_linearizable());
}

TEST(KeyChecker, CountsTheItemsThatMustHaveBeenLost) {
  const Operation addition = make_write(kAdd, kSecond);
  EXPECT_EQ(
      start_with(kFirst).add_next(addition).add_next({kTouch, kAbsent}).add_next(addition).count_losses(), 2);
  EXPECT_EQ(
      start_with(kFirst).add_overlapping(3, 6, addition).add_overlapping(4, 5, {kDelete, kOk}).count_losses(),
      0);
  const History expiring =
      History().add_next({.command = kSet, .reply = kOk, .ttl_seconds = 10, .argument = kFirst});
  EXPECT_EQ(History(expiring).add_overlapping(3, 4, addition).count_losses(), 1);
  EXPECT_EQ(History(expiring).add_overlapping(9, 10, addition).count_losses(), 0);
}

TEST(KeyChecker, AnOutageExplainsOnlyTheLossesThatAnInvalidatingCommandFinds) {
  for (const Command command : {kReplace, kAppend, kIncrement, kCas, kTouch, kDelete}) {
    const bool invalidates = command == kAppend || command == kIncrement;
    EXPECT_EQ(start_with(kFirst)
                  .add_next({.command = command, .reply = kAbsent, .allows_outage = true})
                  .count_anomalies(),
              invalidates ? AnomalyCounts{.invalidated_items = 1} : AnomalyCounts{.lost_items = 1})
        << to_string(command);
  }
}

TEST(KeyChecker, AnOutageExplainsALossAfterASuppressedUpdate) {
  EXPECT_EQ(
      start_with(kFirst)
          .add_next({.command = kAppend, .reply = kSuppressed, .allows_outage = true, .argument = kSecond})
          .add_next({kTouch, kAbsent})
          .count_anomalies(),
      AnomalyCounts{.invalidated_items = 1});
}

// `flags` has the letters of the reply's flags X, W and Z.
Operation make_meta_hit(Value value, std::string_view flags, Command command = kGet) {
  const auto has_flag = [&](char flag) { return flags.find(flag) != std::string_view::npos; };
  return {.command = command,
          .reply = kOk,
          .forbids_loss = true,
          .recache_flags = RecacheFlags{has_flag('X'), has_flag('W'), has_flag('Z')},
          .observed = value};
}

// Returns the combinations of X, W and Z with which an `mg` after `history` can return `value`.
std::vector<std::string_view> list_legal_flags(const History& history, Value value, Command command = kGet) {
  std::vector<std::string_view> combinations = {"", "X", "W", "Z", "XW", "XZ", "WZ", "XWZ"};
  std::erase_if(combinations, [&](std::string_view flags) {
    return !History(history).add_next(make_meta_hit(value, flags, command)).is_linearizable();
  });
  return combinations;
}

TEST(KeyChecker, OneOfTwoRacingVivifyingGetsWins) {
  const History history = History().add_overlapping(1, 4, make_meta_hit({}, "W", kVivifyingGet));
  EXPECT_TRUE(
      History(history).add_overlapping(2, 3, make_meta_hit({}, "Z", kVivifyingGet)).is_linearizable());
  EXPECT_FALSE(
      History(history).add_overlapping(2, 3, make_meta_hit({}, "W", kVivifyingGet)).is_linearizable());
  EXPECT_THAT(list_legal_flags(History(), {}, kVivifyingGet), ElementsAre("W"));
  EXPECT_THAT(list_legal_flags(history, {}), ElementsAre("Z"));
  EXPECT_THAT(list_legal_flags(start_with(kFirst), kFirst, kVivifyingGet), ElementsAre(""));
  EXPECT_FALSE(History().add_next({kVivifyingGet, kMiss}).is_linearizable());
}

TEST(KeyChecker, AVivifiedItemReplacesALostOneAndHasItsOwnTtl) {
  Operation vivification = make_meta_hit({}, "W", kVivifyingGet);
  vivification.forbids_loss = false;
  vivification.ttl_seconds = 5;
  const History history = start_with(kFirst).add_next(vivification);
  EXPECT_EQ(History(history).add_next(make_hit({})).count_losses(), 1);
  EXPECT_FALSE(History(history).add_next(make_hit(kFirst)).is_linearizable());
  EXPECT_FALSE(History(history).add_overlapping(20, 21, make_hit({})).is_linearizable());
  // A hit keeps the item's TTL.
  Operation hit = make_meta_hit(kFirst, "", kVivifyingGet);
  hit.ttl_seconds = 5;
  EXPECT_TRUE(start_with(kFirst).add_next(hit).add_overlapping(20, 21, make_hit(kFirst)).is_linearizable());
}

TEST(KeyChecker, AVivifyingUpdateCreatesOnlyAnAbsentItem) {
  Operation increment{.command = kIncrement,
                      .reply = kOk,
                      .forbids_loss = true,
                      .vivifies = true,
                      .initial_number = 50,
                      .argument = {1},
                      .observed = {50}};
  EXPECT_TRUE(History().add_next(increment).add_next(make_hit({50})).is_linearizable());
  EXPECT_FALSE(History().add_next(increment).add_next(increment).is_linearizable());
  increment.observed = {51};
  EXPECT_FALSE(History().add_next(increment).is_linearizable());
  EXPECT_TRUE(start_with({50}).add_next(increment).is_linearizable());

  Operation append{
      .command = kAppend, .reply = kOk, .forbids_loss = true, .vivifies = true, .argument = kSecond};
  EXPECT_TRUE(History().add_next(append).add_next(make_hit(kSecond)).is_linearizable());
  EXPECT_FALSE(start_with(kFirst).add_next(append).add_next(make_hit(kSecond)).is_linearizable());
  increment.reply = append.reply = kAbsent;
  EXPECT_FALSE(History().add_next(increment).is_linearizable());
  EXPECT_FALSE(History().add_next(append).is_linearizable());
}

TEST(KeyChecker, AnInvalidatedItemIsStaleAndHasOneWinner) {
  History history = start_with(kFirst).add_next({kInvalidate, kOk});
  EXPECT_THAT(list_legal_flags(History(history).add_next(make_hit(kFirst)), kFirst), ElementsAre("XW"));
  history.add_next(make_meta_hit(kFirst, "XW", kTouch));
  EXPECT_THAT(list_legal_flags(history, kFirst), ElementsAre("XZ"));
  EXPECT_THAT(list_legal_flags(History(history).add_next({kInvalidate, kOk}), kFirst), ElementsAre("XW"));
  EXPECT_THAT(list_legal_flags(History(history).add_next(make_write(kSet, kSecond)), kSecond),
              ElementsAre(""));
  EXPECT_FALSE(History().add_next({kInvalidate, kOk}).is_linearizable());
  EXPECT_FALSE(
      start_with(kFirst).add_next({kInvalidate, kAbsent}).add_next(make_hit(kFirst)).is_linearizable());
}

TEST(KeyChecker, AnOutageExplainsNoLossAfterAnInvalidation) {
  EXPECT_EQ(start_with(kFirst)
                .add_next({.command = kInvalidate, .reply = kOk, .allows_outage = true})
                .add_next({kTouch, kAbsent})
                .count_anomalies(),
            AnomalyCounts{.lost_items = 1});
}

TEST(KeyChecker, AFillWithATokenFromBeforeAnInvalidationIsRefusedOrStale) {
  const History history = start_with(kFirst).add_next(make_gets(kFirst, 7)).add_next({kInvalidate, kOk});
  EXPECT_TRUE(History(history).add_next(make_cas(kSecond, kExists)).is_linearizable());
  Operation fill = make_cas(kSecond, kOk);
  EXPECT_FALSE(History(history).add_next(fill).is_linearizable());
  fill.invalidates = true;
  EXPECT_THAT(list_legal_flags(History(history).add_next(fill), kSecond), ElementsAre("XW"));
  EXPECT_THAT(list_legal_flags(start_with(kFirst).add_next(make_gets(kFirst, 7)).add_next(fill), kSecond),
              ElementsAre(""));
  fill.reply = kExists;
  EXPECT_FALSE(History(history).add_next(fill).is_linearizable());
}

// Tries every permutation that respects real time.
bool is_linearizable_by_brute_force(std::vector<Operation> operations, const ItemState& state) {
  if (std::ranges::all_of(operations,
                          [](const Operation& operation) { return is_unanswered(operation.reply); })) {
    return true;
  }
  for (size_t i = 0; i < operations.size(); ++i) {
    std::vector<Operation> others = operations;
    others.erase(others.begin() + static_cast<ptrdiff_t>(i));
    const bool is_minimal = std::ranges::none_of(others, [&](const Operation& other) {
      return !is_unanswered(other.reply) && other.completed_at < operations[i].invoked_at;
    });
    for (const Transition& next : apply_operation(state, operations[i])) {
      std::vector<Operation> remaining = others;
      std::erase_if(remaining, [&](const Operation& other) {
        return next.is_write && other.reply == kAbandoned && other.completed_at < operations[i].invoked_at &&
               supersedes(operations[i], other);
      });
      if (is_minimal && is_linearizable_by_brute_force(remaining, next.state)) return true;
    }
  }
  return false;
}

TEST(KeyChecker, AgreesWithBruteForce) {
  constexpr int kHistoryCount = 5000;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int accepted_count = 0;
  for (int round = 0; round < kHistoryCount; ++round) {
    History history;
    std::vector<Operation> operations;
    for (int i = 0; i < 7; ++i) {
      const Value value{.digest = random() % 3};
      const std::array choices = {make_write(kSet, value),
                                  make_write(kSet, value, kLost),
                                  make_write(kSet, value, kAbandoned),
                                  make_write(kAdd, value, kSuppressed),
                                  make_write(kIncrement, {1}, kLost),
                                  make_write(kSet, value),
                                  make_hit(value),
                                  make_increment(1, value.digest + 1),
                                  Operation{kDelete, kAbsent}};
      Operation operation = choices[random() % choices.size()];
      // Invocations are at even times and completions at odd times, so that none coincide.
      const auto start = static_cast<int>(2 * (random() % 8));
      const auto end = start + 1 + static_cast<int>(2 * (random() % 4));
      history.add_overlapping(start, end, operation);
      operation.invoked_at = TimePoint(std::chrono::seconds(start));
      operation.completed_at = TimePoint(std::chrono::seconds(end));
      operations.push_back(operation);
    }
    const bool expected = is_linearizable_by_brute_force(operations, {});
    ASSERT_EQ(history.is_linearizable(), expected) << "round " << round;
    accepted_count += expected ? 1 : 0;
  }
  EXPECT_GT(accepted_count, kHistoryCount / 5);
  EXPECT_LT(accepted_count, kHistoryCount * 4 / 5);
}

TEST(ValueCodec, DecodesConcatenatedChunksAndPaddedNumbers) {
  std::string bytes;
  append_chunk(bytes, {1, 2}, kFirst.digest, 45);
  append_chunk(bytes, {1, 2}, kSecond.digest, 300, /*vocabulary=*/7);
  EXPECT_EQ(decode_value(bytes, {1, 2}, 0), concatenate_values(kFirst, kSecond));
  EXPECT_EQ(decode_value("99 ", {1, 2}, 5), (Value{99, 0, 5}));
}

TEST(ValueCodec, RejectsForeignValues) {
  std::string bytes;
  append_chunk(bytes, {1, 2}, kFirst.digest, 100);
  EXPECT_THAT(decode_value(bytes, {0, 2}, 0).error(), StartsWith("foreign"));
  EXPECT_THAT(decode_value(bytes, {1, 3}, 0).error(), StartsWith("foreign"));
}

TEST(ValueCodec, RejectsEveryBitFlipAndTruncation) {
  std::string bytes;
  append_chunk(bytes, {1, 2}, kFirst.digest, 61);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    ASSERT_FALSE(decode_value(bytes.substr(0, offset), {1, 2}, 0)) << offset;
    for (int bit = 0; bit < 8; ++bit) {
      std::string corrupted = bytes;
      corrupted[offset] = static_cast<char>(corrupted[offset] ^ (1 << bit));
      const Result<Value> value = decode_value(corrupted, {1, 2}, 0);
      ASSERT_FALSE(value) << offset;
      EXPECT_THAT(value.error(), StartsWith("corrupt"));
    }
  }
}

}  // namespace
}  // namespace memtide::history
