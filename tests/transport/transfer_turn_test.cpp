#include "transport/page/transfer_turn.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};

class TransferTurnTest : public testing::Test {
 protected:
  std::optional<TurnCommand> take_command(bool has_unsent_transfer, bool has_unanswered_transfer,
                                          TimePoint now = kStart) {
    const std::optional<TurnFrame> frame =
        turn_.take_frame(has_unsent_transfer, has_unanswered_transfer, now);
    return frame ? std::optional(TurnCommand{frame->command.value()}) : std::nullopt;
  }

  TransferTurn turn_;
};

TEST_F(TransferTurnTest, ShortTurnAllowsOneTransferAndEndsAfterItsAnswer) {
  EXPECT_EQ(take_command(false, false), std::nullopt);
  EXPECT_EQ(take_command(true, false), TurnCommand::kRequest);
  EXPECT_TRUE(turn_.apply_reply(TurnReply::kWait, kStart + 250ms));
  EXPECT_EQ(take_command(true, false), std::nullopt);
  EXPECT_FALSE(turn_.try_start_transfer(kStart + 250ms));
  EXPECT_TRUE(turn_.apply_reply(TurnReply::kOneTransfer, kStart + 300ms));
  const TimePoint now = kStart + 307ms;
  EXPECT_EQ(turn_.take_frame(true, false, now).value_or(TurnFrame{}).response_delay_us, 7000);
  EXPECT_TRUE(turn_.try_start_transfer(now));
  EXPECT_FALSE(turn_.try_start_transfer(now));
  EXPECT_EQ(take_command(false, true, now), std::nullopt);
  EXPECT_EQ(take_command(false, false, now), TurnCommand::kEnd);
  EXPECT_EQ(take_command(false, false, now), std::nullopt);
}

TEST_F(TransferTurnTest, LongTurnAllowsTransfersUntilItsEnd) {
  EXPECT_EQ(take_command(true, false), TurnCommand::kRequest);
  EXPECT_FALSE(turn_.apply_reply(TurnReply::kManyTransfers, kStart));
  EXPECT_EQ(take_command(true, false), TurnCommand::kBegin);
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(turn_.try_start_transfer(kStart));
  const TimePoint end_time = kStart + kLongTurnDuration;
  EXPECT_FALSE(turn_.try_start_transfer(end_time));
  EXPECT_EQ(take_command(true, true, end_time), std::nullopt);
  EXPECT_EQ(take_command(true, false, end_time), TurnCommand::kRequest);
}

}  // namespace
}  // namespace memtide
