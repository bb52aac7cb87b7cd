#include "admin/control/authorization.h"

#include <gmock/gmock.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class AuthorizationTest : public testing::Test {
 protected:
  HttpRequest make_command(std::string_view key) {
    HttpRequest request{
        .method = "POST", .target = "/v1/recall", .headers = {{"host", "127.0.0.1:7401"}}, .body = "{}"};
    sign_command(request, authorizer_.issue_nonce(now_), key);
    return request;
  }

  // Returns the error, or "accepted".
  std::string submit_command(const HttpRequest& request, const std::vector<std::string>& keys,
                             std::string_view caller = "127.0.0.1") {
    const Result<> result = authorizer_.authorize_command(request, parse_ip_address(caller).value(), keys,
                                                          /*operator_key=*/"", now_);
    return result ? "accepted" : result.error();
  }

  CommandAuthorizer authorizer_;
  TimePoint now_;
};

TEST_F(AuthorizationTest, EitherKeyAuthorizesAnyCaller) {
  EXPECT_EQ(submit_command(make_command("new"), {"new", "old"}, "192.0.2.1"), "accepted");
  EXPECT_EQ(submit_command(make_command("old"), {"new", "old"}, "192.0.2.1"), "accepted");
}

TEST_F(AuthorizationTest, ALocalCallerNeedsTheKeyToo) {
  EXPECT_THAT(submit_command(make_command(""), {"key"}), HasSubstr("requires the cluster key"));
  EXPECT_THAT(submit_command(make_command("other"), {"key"}), HasSubstr("different cluster key"));
}

TEST_F(AuthorizationTest, ANonceIsValidOnceAndBriefly) {
  const HttpRequest first = make_command("key");
  const HttpRequest second = make_command("key");
  EXPECT_EQ(submit_command(first, {"key"}), "accepted");
  EXPECT_THAT(submit_command(first, {"key"}), HasSubstr("nonce"));
  now_ += 31s;
  EXPECT_THAT(submit_command(second, {"key"}), HasSubstr("nonce"));
}

TEST_F(AuthorizationTest, TheSignatureCoversTheCommand) {
  std::vector<HttpRequest> requests = {make_command("key"), make_command("key"), make_command("key")};
  requests[0].target = "/v1/drain";
  requests[1].body = R"({"notice":"0"})";
  requests[2].headers[kNodeHeader] = "other-server";
  for (const HttpRequest& request : requests)
    EXPECT_THAT(submit_command(request, {"key"}), HasSubstr("different cluster key"));
}

TEST_F(AuthorizationTest, WithoutAKeyOnlyADirectLocalCallerIsAccepted) {
  EXPECT_EQ(submit_command(make_command(""), {}), "accepted");
  EXPECT_THAT(submit_command(make_command(""), {}, "192.0.2.1"), HasSubstr("loopback"));
  for (const auto& [name, value] : HttpHeaders{{"origin", "http://127.0.0.1:7401"},
                                               {"sec-fetch-site", "same-origin"},
                                               {"host", "rebound.example:7401"},
                                               {"x-forwarded-for", "192.0.2.1"}}) {
    HttpRequest request = make_command("");
    request.headers[name] = value;
    EXPECT_NE(submit_command(request, {}), "accepted") << name;
  }
}

}  // namespace
}  // namespace memtide
