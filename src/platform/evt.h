#pragma once
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <unistd.h>
#include <sched.h>
#include <thread>
#include <vector>
#include <functional>
namespace nudge {
inline long xenv(const char* n, long d) { const char* v = getenv(n); return v ? atol(v) : d; }
#define XENV(n, d) ([] { static const long v = ::nudge::xenv(n, d); return v; }())
struct Evt { std::int64_t t; std::uint8_t kind, cpu; std::uint16_t tid; std::uint32_t a, b, c; };
inline std::int64_t evt_now() { timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec * 1000000000LL + t.tv_nsec; }
inline std::atomic<bool> evt_stolen, evt_high;
inline long xflags() {
  static const std::vector<long> v = [] { std::vector<long> r; const char* s = getenv("X_SLICES"); while (s && *s) { char* e; r.push_back(strtol(s, &e, 10)); s = *e ? e + 1 : e; } if (r.empty()) r.push_back(0); return r; }();
  timespec t; clock_gettime(CLOCK_REALTIME_COARSE, &t);
  const long f = v[(t.tv_sec * 1000 + t.tv_nsec / 1000000) / 1500 % v.size()];
  static const long mask = xenv("X_MASK", 0);
  if (mask) { std::uint64_t h = (t.tv_sec * 1000 + t.tv_nsec / 1000000) / 1500; h *= 0x9e3779b97f4a7c15; h ^= h >> 31; h *= 0xbf58476d1ce4e5b9; return (h >> 32) & mask; }
  return (f & 4096) && evt_stolen ? f | 16 : f;
}
inline thread_local void* evt_is_worker; inline std::function<bool()> evt_peek;
inline std::atomic<bool> evt_on; inline std::atomic<std::size_t> evt_n; inline Evt* evt_buf;
inline void evt(char kind, std::uint64_t a = 0, std::uint64_t b = 0, std::uint64_t c = 0) {
  if (!evt_on.load(std::memory_order_relaxed)) return;
  static thread_local std::uint16_t tid = gettid();
  const std::size_t i = evt_n++;
  if (i < 600000) evt_buf[i] = {evt_now(), (std::uint8_t)kind, (std::uint8_t)sched_getcpu(), tid, (std::uint32_t)a, (std::uint32_t)b, (std::uint32_t)c};
}
inline void evt_start() {
  std::thread([] { long p = 0; for (;;) { long x[8]; FILE* f = fopen("/proc/stat", "r"); if (fscanf(f, "cpu %ld %ld %ld %ld %ld %ld %ld %ld", x, x+1, x+2, x+3, x+4, x+5, x+6, x+7)) {} fclose(f); evt_stolen = x[7] - p > 20; evt_high = x[7] - p > 60; p = x[7]; usleep(500000); } }).detach();
  if (!getenv("X_EVT")) return;
  evt_buf = new Evt[600000]();
  for (int i = 0; i < 600000; i++) evt_buf[i].t = 1;
  std::thread([] { sleep(xenv("X_EVT", 4)); evt_on = true; sleep(xenv("X_EVT_S", 4)); evt_on = false; usleep(100000);
    FILE* f = fopen(getenv("X_EVT_FILE"), "w"); fwrite(evt_buf, sizeof(Evt), std::min<std::size_t>(evt_n, 600000), f); fclose(f); }).detach();
}
}
