// The tables of TR-BDF2 and its explicit companion. See journal/implicit-steps.md.
#pragma once

#include <array>
#include <numbers>

namespace nudge::mesh {

// The last stage is the result, so both tables end with their weights.
inline constexpr double kDiagonal = 1 - 1 / std::numbers::sqrt2;
inline constexpr double kOuterWeight = std::numbers::sqrt2 / 4;
using StageWeights = std::array<double, 3>;
inline constexpr StageWeights kStageTimes{0, 2 * kDiagonal, 1};
inline constexpr std::array<StageWeights, 3> kImplicitTable{
    {{}, {kDiagonal, kDiagonal}, {kOuterWeight, kOuterWeight, kDiagonal}}};
inline constexpr std::array<StageWeights, 3> kExplicitTable{
    {{}, {2 * kDiagonal}, {1 - 0.25 / kDiagonal, 0.25 / kDiagonal}}};
inline constexpr StageWeights kThirdOrderWeights{(1 - kOuterWeight) / 3, kOuterWeight + 1.0 / 3, kDiagonal / 3};

/// Those weights are of third order for both tables if the last stage has this much more of the second explicit rate,
/// and less of the first. That is the embedded stage.
inline constexpr double kEmbeddedWeight = 1 / (6 * kThirdOrderWeights[2] * kStageTimes[1]) - kExplicitTable[2][1];
inline constexpr StageWeights kEmbeddedWeights{-kEmbeddedWeight, kEmbeddedWeight};

}  // namespace nudge::mesh
