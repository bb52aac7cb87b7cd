#include "market/auction/bid_codec.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/arithmetic.h"
#include "market/auction/bid.pb.h"

namespace memtide {
namespace {

// Replaces an unknown class, and a rate that is negative, NaN or infinite.
Price decode_price(uint32_t page_class, float hits_per_second) {
  const auto known_class =
      static_cast<PageClass>(std::min(page_class, static_cast<uint32_t>(PageClass::kUnavailable)));
  const bool has_rate = known_class >= PageClass::kLive && hits_per_second > 0;
  return {known_class, has_rate ? std::min(hits_per_second, std::numeric_limits<float>::max()) : 0};
}

void encode_schedule(const PriceSchedule& schedule, market_wire::Schedule& message) {
  for (const PriceSchedule::Step& step : schedule.get_steps()) {
    message.add_end_pages(step.end_page);
    message.add_hits_per_second(step.price.hits_per_second);
    message.add_page_classes(static_cast<uint32_t>(step.price.page_class));
  }
}

PriceSchedule decode_schedule(const market_wire::Schedule& message, PageClass max_class) {
  PriceSchedule schedule;
  for (int index = 0; index < std::min(message.end_pages_size(), message.hits_per_second_size()); ++index) {
    const uint32_t page_class = index < message.page_classes_size() ? message.page_classes(index)
                                                                    : static_cast<uint32_t>(PageClass::kLive);
    schedule.append_step(
        message.end_pages(index),
        decode_price(std::min(page_class, static_cast<uint32_t>(max_class)), message.hits_per_second(index)));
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
                      {step.price.page_class, step.price.hits_per_second});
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
  encode_schedule(bid.asks, *message.mutable_asks());
  encode_schedule(bid.bids, *message.mutable_bids());
  message.set_limit_hits_per_second(bid.price_limit.hits_per_second);
  message.set_accepts_only_idle_pages(bid.price_limit.is_idle());
  message.set_demand_seconds(static_cast<float>(bid.demand_seconds));
  return message.SerializeAsString();
}

LeaseBid decode_bid(std::string_view bytes) {
  market_wire::Bid message;
  if (!parse_message(bytes, message)) return {};
  const PageClass limit_class = message.accepts_only_idle_pages() ? PageClass::kCold : PageClass::kLive;
  return {decode_schedule(message.asks(), PageClass::kReserved),
          decode_schedule(message.bids(), PageClass::kLive),
          decode_price(static_cast<uint32_t>(limit_class), message.limit_hits_per_second()),
          message.demand_seconds() > 0 ? message.demand_seconds() : 0};
}

std::string encode_quote(const Price& price) {
  market_wire::Quote message;
  message.set_hits_per_second(price.hits_per_second);
  message.set_page_class(static_cast<uint32_t>(price.page_class));
  return message.SerializeAsString();
}

Price decode_quote(std::string_view bytes) {
  market_wire::Quote message;
  return parse_message(bytes, message) ? decode_price(message.page_class(), message.hits_per_second())
                                       : kUnavailablePrice;
}

}  // namespace memtide
