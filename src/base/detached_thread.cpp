#include "base/detached_thread.h"

#include <pthread.h>

#include <memory>
#include <system_error>
#include <tuple>

namespace nudge {
namespace {

void* call_and_delete_function(void* argument) {
  const std::unique_ptr<std::function<void()>> function(static_cast<std::function<void()>*>(argument));
  (*function)();
  return nullptr;
}

}  // namespace

void start_detached_thread(std::function<void()> function) {
  auto argument = std::make_unique<std::function<void()>>(std::move(function));
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t thread{};
  const int error = pthread_create(&thread, &attributes, call_and_delete_function, argument.get());
  pthread_attr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category());
  std::ignore = argument.release();  // The thread owns it.
}

}  // namespace nudge
