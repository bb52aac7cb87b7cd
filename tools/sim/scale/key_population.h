// A set of keys that are requested independently with Zipf probabilities, in closed form. Immutable.
#pragma once

#include <cstdint>
#include <vector>

namespace memtide::sim::scale {

class KeyPopulation {
 public:
  // Consecutive ranks of about equal popularity.
  struct RankClass {
    double key_count = 0;
    double request_share = 0;
  };
  // The expected state after some requests.
  struct Coverage {
    double key_count = 0;   // Distinct keys requested.
    double miss_ratio = 0;  // The probability that the next request is for another key.
  };

  KeyPopulation(double key_count, double alpha);

  const std::vector<RankClass>& get_classes() const { return classes_; }
  Coverage get_coverage(double request_count) const;

 private:
  Coverage compute_coverage(double request_count) const;

  std::vector<RankClass> classes_;
  double first_request_count_;
  std::vector<Coverage> table_;  // At request counts that grow geometrically from first_request_count_.
};

}  // namespace memtide::sim::scale
