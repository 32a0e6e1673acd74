#include "supervisor/call_table.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "graph/application_call.h"
#include "platform/memory_file.h"

namespace nudge {
namespace {

/// One thread writes it.
struct alignas(64) CallEntry {
  pid_t pid;  ///< Zero outside a call.
  PatchId patch;
  Step step;
  std::array<char, 32> function_name;
};

struct SharedTable {
  std::atomic<std::uint64_t> allocated_count;
  std::array<CallEntry, 16384> entries;
};

SharedTable* own_table = nullptr;
pid_t own_pid = 0;

/// Returns null on failure.
SharedTable* map_table(int descriptor) {
  if (lseek(descriptor, 0, SEEK_END) != sizeof(SharedTable)) return nullptr;
  void* address = mmap(nullptr, sizeof(SharedTable), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  return address == MAP_FAILED ? nullptr : static_cast<SharedTable*>(address);
}

std::span<CallEntry> get_allocated_entries(SharedTable& table) {
  return std::span(table.entries).first(std::min<std::size_t>(table.allocated_count, table.entries.size()));
}

void record_call(const ApplicationCall* call) {
  thread_local CallEntry& entry = own_table->entries[own_table->allocated_count++ % own_table->entries.size()];
  entry.pid = 0;
  if (call == nullptr) return;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entry = {.patch = call->state.get_id(), .step = call->get_step()};
  std::string_view(call->function_name).copy(entry.function_name.data(), entry.function_name.size() - 1);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entry.pid = own_pid;
}

}  // namespace

CallTable::CallTable() : descriptor_(create_memory_file("nudge-calls", sizeof(SharedTable), 0).value_or(-1)) {}

CallTable::~CallTable() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::vector<std::string> CallTable::list_calls(pid_t pid) const {
  SharedTable* table = map_table(descriptor_);
  if (table == nullptr) return {};
  std::vector<std::string> calls;
  for (const CallEntry& entry : get_allocated_entries(*table)) {
    if (entry.pid == pid)
      calls.push_back(fmt::format("{} of patch {} in step {}", entry.function_name.data(), entry.patch, entry.step));
  }
  munmap(table, sizeof(SharedTable));
  return calls;
}

void CallTable::record_calls_in(int descriptor) {
  if (own_table != nullptr) return;
  own_table = map_table(descriptor);
  if (own_table == nullptr) return;
  own_pid = getpid();
  // The previous image of this process may have abandoned calls.
  for (CallEntry& entry : get_allocated_entries(*own_table)) {
    if (entry.pid == own_pid) entry.pid = 0;
  }
  CallScope::set_recorder(record_call);
}

}  // namespace nudge
