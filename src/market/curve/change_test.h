// The one test for a change in a tenant's traffic: whether two counts come from the same Poisson rate.
#pragma once

#include <algorithm>
#include <cmath>

namespace memtide {

// Smaller changes move few pages, and following them would make pages bounce.
inline constexpr double kChangeFactor = 2;
// About 5 sigma, since hundreds of splits are tested each second.
inline constexpr double kChangeLogLikelihood = 12;

struct EventCount {
  void visit_state(auto& visit) { visit(count, exposure); }

  double count = 0;
  double exposure = 0;  // Positive: seconds or requests.
};

// The log-likelihood ratio of two rates against a common one, negated if the rate falls. It is 0 if they are
// within kChangeFactor. A change is significant if its magnitude exceeds kChangeLogLikelihood.
inline double score_change(EventCount before, EventCount after) {
  const double old_rate = before.count / before.exposure;
  const double new_rate = after.count / after.exposure;
  if (std::max(old_rate, new_rate) <= kChangeFactor * std::min(old_rate, new_rate)) return 0;
  const double common_rate = (before.count + after.count) / (before.exposure + after.exposure);
  const auto get_term = [&](double count, double rate) {
    return count > 0 ? count * std::log(rate / common_rate) : 0;
  };
  return std::copysign(get_term(before.count, old_rate) + get_term(after.count, new_rate),
                       new_rate - old_rate);
}

}  // namespace memtide
