// Alternatives of the market policy. The server uses the defaults. The simulator selects the others, whose
// results are in journal/market.md.
#pragma once

#include <cstdint>

namespace memtide {

enum class LenderSelection : uint8_t {
  kSticky,    // A current lender if one is about as cheap as any, else the better of two random ones.
  kSampled,   // The same without the preference. Sends a fifth more messages for no gain.
  kCheapest,  // Always the best offer known. Sends a tenth more messages for no gain.
};

struct MarketOptions {
  // Borrow idle memory before a gain is measured. Saves a loop one pass of misses.
  bool uses_credit = true;
  // Extend the curve to the distances that a surge has not reached yet.
  bool extrapolates_curve = true;
  LenderSelection lender_selection = LenderSelection::kSticky;
  // Ignore some of the offers that many other servers know too.
  bool thins_offers = true;
  // A page moves only if the gain exceeds the loss by this factor, beyond the error of both estimates.
  double margin = 1.25;
  // The margin rises to this for pages that take minutes to pay back, since a wrong move takes as long to
  // undo.
  double slow_margin = 1.75;
};

}  // namespace memtide
