#include "market/auction/bid_codec.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "market/auction/bid.pb.h"

namespace memtide {
namespace {

void encode_schedule(const PriceSchedule& schedule, market_wire::Schedule& message) {
  for (const PriceSchedule::Step& step : schedule.get_steps()) {
    message.add_end_pages(step.end_page);
    message.add_prices(step.price);
  }
}

PriceSchedule decode_schedule(const market_wire::Schedule& message) {
  PriceSchedule schedule;
  for (int index = 0; index < std::min(message.end_pages_size(), message.prices_size()); ++index) {
    schedule.append_step(message.end_pages(index), std::min(message.prices(index), kReservedPrice));
  }
  return schedule;
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return bytes.size() <= kMaxBidBytes && message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

PriceSchedule slice_asks(const PriceSchedule& asks, const TenantState& tenant, uint32_t lease_pages) {
  const uint32_t held_pages = tenant.local_pages + tenant.remote_pages;
  const double lease_share = static_cast<double>(lease_pages) / std::max(1U, tenant.remote_pages);
  PriceSchedule slice;
  for (const PriceSchedule::Step& step : asks.get_steps()) {
    const double remote_pages = subtract_saturating(step.end_page, tenant.local_pages);
    slice.append_step(step.end_page >= held_pages
                          ? lease_pages + (step.end_page - held_pages)
                          : static_cast<uint32_t>(std::ceil(remote_pages * lease_share)),
                      step.price);
  }
  return slice;
}

PriceSchedule slice_bids(const PriceSchedule& bids, uint32_t position, uint32_t page_count) {
  PriceSchedule slice;
  for (const PriceSchedule::Step& step : bids.get_steps()) {
    slice.append_step(std::min(subtract_saturating(step.end_page, position), page_count), step.price);
  }
  return slice;
}

std::string encode_bid(const LeaseBid& bid) {
  market_wire::Bid message;
  encode_schedule(bid.valuation.asks, *message.mutable_asks());
  encode_schedule(bid.valuation.bids, *message.mutable_bids());
  message.set_price_limit(bid.price_limit);
  return message.SerializeAsString();
}

LeaseBid decode_bid(std::string_view bytes) {
  market_wire::Bid message;
  if (!parse_message(bytes, message)) return {};
  return {{decode_schedule(message.bids()), decode_schedule(message.asks())}, message.price_limit()};
}

std::string encode_quote(float price) {
  market_wire::Quote message;
  message.set_price(price);
  return message.SerializeAsString();
}

float decode_quote(std::string_view bytes) {
  market_wire::Quote message;
  return parse_message(bytes, message) && message.price() >= 0 ? message.price() : kInfinitePrice;
}

}  // namespace memtide
