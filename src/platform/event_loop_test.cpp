#include "platform/event_loop.h"

#include <gmock/gmock.h>

#include <thread>

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(EventLoop, RunsTimersInDeadlineOrderExceptCancelledOnes) {
  EventLoop loop;
  std::vector<int> order;
  const TimePoint start_time = loop.get_time();
  loop.start_timer(0ms, [&] { order.push_back(1); });
  loop.start_timer(0ms, [&] { order.push_back(2); });
  loop.cancel_timer(loop.start_timer(1ms, [&] { order.push_back(-1); }));
  loop.start_timer(Duration::max(), [&] { order.push_back(-2); });
  loop.start_timer(20ms, [&] {
    order.push_back(3);
    loop.stop();
  });
  EXPECT_TRUE(order.empty());
  loop.run();
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
  EXPECT_GE(loop.get_time() - start_time, 20ms);
}

TEST(EventLoop, PollsOnlyWhileItsCoreIsUnused) {
  for (const bool is_core_unused : {false, true}) {
    EventLoop loop;
    loop.set_polling_condition([=] { return is_core_unused; });
    std::function<void()> check_polling = [&] {
      if (!is_core_unused || loop.get_polling_time() > 0ms) return loop.stop();
      loop.start_timer(5ms, check_polling);
    };
    loop.start_timer(5ms, check_polling);
    loop.start_timer(30s, [&] { loop.stop(); });
    loop.run();
    EXPECT_EQ(loop.get_polling_time() > 0ms, is_core_unused);
  }
}

TEST(EventLoop, TimerFromAnotherThreadWakesTheLoop) {
  EventLoop loop;
  bool has_fired = false;
  loop.start_timer(1h, [] {});
  std::jthread loop_thread([&] { loop.run(); });
  std::this_thread::sleep_for(5ms);
  {
    const std::lock_guard guard(loop.get_lock());
    loop.start_timer(1ms, [&] {
      has_fired = true;
      loop.stop();
    });
  }
  loop_thread.join();
  EXPECT_TRUE(has_fired);
}

TEST(EventLoop, ZeroDelayTimersDoNotStarvePostedCallbacks) {
  EventLoop loop;
  int tick_count = 0;
  Timer timer(loop, [&] {
    if (++tick_count == 10) loop.post([&] { loop.stop(); });
    timer.start(0ms);
  });
  timer.start(0ms);
  loop.run();
  EXPECT_LT(tick_count, 15);
}

TEST(EventLoop, RunsNoCallbackAfterStop) {
  EventLoop loop;
  int call_count = 0;
  const auto count_and_stop = [&] {
    ++call_count;
    loop.stop();
  };
  loop.start_timer(0ms, count_and_stop);
  loop.start_timer(0ms, count_and_stop);
  loop.post(count_and_stop);
  loop.run();
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace nudge
