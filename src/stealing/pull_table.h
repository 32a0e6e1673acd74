// A thief's unanswered pulls: the work and the memory that they stand for, and how long they take.
#pragma once

#include <map>

#include "stealing/matching.h"
#include "stealing/messages.h"

namespace nudge {

/// The ticket of a migration that nobody pulled.
inline constexpr std::uint64_t kNoTicket = 0;

/// The victim answers with one migration, which may be empty.
struct Pull {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kPull);
  std::uint64_t ticket_id = kNoTicket;
  Horizon horizon;
  Ticket ticket;
  NodeLoad thief;
  std::uint64_t max_size_bytes = 0;
  float min_victim_seconds = 0;  ///< See BalanceTarget.
  // These stay on the thief.
  TimePoint send_time;
  bool is_local = false;
  /// In the second half of a step. Earlier pulls queue behind storage and at overloaded victims, so they are not timed.
  bool is_late = false;
  NUDGE_FIELDS(ticket_id, horizon, ticket, thief, max_size_bytes, min_victim_seconds)
};

/// Of the pulls that were answered since the last global round.
struct PullStatistics {
  bool has_pulled_patches = false;
  Duration max_time{};
  Duration max_local_time{};
};

class PullTable {
 public:
  /// Assigns the ticket id, and reserves `pull.max_size_bytes`, which is at most get_free_bytes().
  const Pull& add_pull(Pull pull);
  /// Ignores an unknown `ticket_id`.
  void finish_pull(std::uint64_t ticket_id, std::size_t patch_count, TimePoint now);
  void clear() { pulls_.clear(); }

  [[nodiscard]] float get_inbound_work(Horizon horizon) const;
  /// `used_bytes` excludes the unanswered pulls.
  void update_free_bytes(std::uint64_t budget_bytes, std::uint64_t used_bytes);
  /// What the last update left of the budget, less the later pulls and `reserve_bytes`.
  [[nodiscard]] std::uint64_t get_free_bytes(std::uint64_t reserve_bytes = 0) const;

  [[nodiscard]] const PullStatistics& get_statistics() const { return statistics_; }
  void reset_statistics() { statistics_ = {}; }

 private:
  std::map<std::uint64_t, Pull> pulls_;  ///< By ticket id.
  std::uint64_t last_ticket_id_ = kNoTicket;
  std::uint64_t free_bytes_ = 0;
  PullStatistics statistics_;
};

}  // namespace nudge
