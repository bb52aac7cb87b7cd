#include "migration/warming/source_protocol.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace memtide {
namespace {

using Type = SourceReply::Type;

std::vector<SourceReply> parse_replies(std::string_view stream, size_t chunk_bytes) {
  SourceReplyParser parser(5);
  std::vector<SourceReply> replies;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_bytes) {
    parser.append_bytes(stream.substr(offset, chunk_bytes));
    while (std::optional<SourceReply> reply = parser.take_reply()) {
      if (replies.emplace_back(std::move(*reply)).type == Type::kError) return replies;
    }
  }
  return replies;
}

TEST(SourceProtocolTest, ParsesEachReplyHoweverTheStreamIsDivided) {
  const std::string stream =
      "VA 4 f7 t30 c9\r\nEN\r\n\r\nVA 0 f0 t-1 c0\r\n\r\nVA 6 f0 t-1\r\n123456\r\nVA 1 f0 t0\r\nx\r\n"
      "VA 1 f0 t5 X W\r\nx\r\nEN\r\nHD\r\nNF\r\nOK\r\nEX\r\nERROR\r\nCLIENT_ERROR flag\r\n"
      "STAT cmd_set 12\r\nSTAT version 1.6.18\r\nEND\r\n"
      "key=a%20b%ff exp=-1 la=1 cas=2 fetch=no cls=1 size=63\n";
  const std::vector<SourceReply> expected = {{Type::kValue, "EN\r\n", 9, 7, 30},
                                             {Type::kValue},
                                             {Type::kSkipped},
                                             {Type::kSkipped},
                                             {Type::kWonToken},
                                             {Type::kMiss},
                                             {Type::kConfirmation},
                                             {Type::kConfirmation},
                                             {Type::kConfirmation},
                                             {Type::kExists},
                                             {Type::kFailure, R"(the source replied "ERROR")"},
                                             {Type::kRefusal, R"(the source replied "CLIENT_ERROR flag")"},
                                             {Type::kStatistic, "cmd_set", 12},
                                             {Type::kStatistic, "version"},
                                             {Type::kEnd},
                                             {Type::kListedKey, "a b\xFF", 63}};
  for (const size_t chunk_bytes : {1, 7, 1000}) EXPECT_EQ(parse_replies(stream, chunk_bytes), expected);
}

TEST(SourceProtocolTest, BuffersOnlyOnePieceOfAValue) {
  SourceReplyParser parser(kMiB);
  parser.append_bytes(
      fmt::format("VA {} f0 t-1\r\n{}", kValuePieceBytes + 1, std::string(kValuePieceBytes, 'a')));
  EXPECT_EQ(parser.take_reply(), (SourceReply{.type = Type::kValuePiece,
                                              .text = std::string(kValuePieceBytes, 'a'),
                                              .following_bytes = 1}));
  parser.append_bytes("b\r\n");
  EXPECT_EQ(parser.take_reply(),
            (SourceReply{.type = Type::kValue, .text = "b", .preceding_bytes = kValuePieceBytes}));
}

TEST(SourceProtocolTest, RejectsMalformedReplies) {
  for (const std::string& stream :
       std::vector<std::string>{"WRONG\r\n", "\r\n", "VA x\r\n", "VA 1 f0\r\nx\r\n", "VA 1 t5\r\nx\r\n",
                                "VA 1 f-1 t5\r\nx\r\n", "VA 1 f0 t5\r\nxy\r\n", "key=\n", "key=%4\n",
                                "key=%4x\n", "key=" + std::string(251, 'k') + "\n", std::string(3000, 'E')}) {
    EXPECT_THAT(parse_replies(stream, 3),
                testing::ElementsAre(testing::Field(&SourceReply::type, Type::kError)))
        << stream;
  }
}

TEST(SourceProtocolTest, ErrorTextHasNoKey) {
  EXPECT_THAT(parse_replies("key=secret%\n", 100).at(0).text, testing::Not(testing::HasSubstr("secret")));
}

TEST(SourceProtocolTest, KeyCannotInjectACommand) {
  EXPECT_EQ(format_source_delete("a\r\nflush_all"), "md YQ0KZmx1c2hfYWxs b\r\n");
  EXPECT_TRUE(is_addressable_at_source(std::string(250, '\xC3')));
  EXPECT_TRUE(is_addressable_at_source(std::string(186, ' ')));
  EXPECT_FALSE(is_addressable_at_source(std::string(187, ' ')));
}

}  // namespace
}  // namespace memtide
