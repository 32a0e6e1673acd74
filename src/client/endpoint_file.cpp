#include "client/endpoint_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <nlohmann/json.hpp>
#include <set>
#include <system_error>
#include <thread>

#include "archive/archive_format.h"
#include "base/check.h"
#include "client/native_text.h"
#include "platform/host_lock.h"

namespace nudge {
namespace {

constexpr const char* kFileName = "endpoints.json";
/// A process that was just killed holds its lock until the kernel has ended all of its threads.
constexpr std::chrono::milliseconds kLockTimeout{2000};

/// The locks are on bytes of the file, because a lock on a directory excludes no other host on Lustre and NFS. This
/// byte is locked while the addresses are valid.
constexpr off_t kAddressLockOffset = 0;

/// Zero after an error. The device number is left out, as it differs between the hosts of a shared file system.
std::uint64_t read_inode(const std::filesystem::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

/// The byte that a writer of `directory` locks. Each snapshot that links the file has its own. The offsets of some NFS
/// servers have only 31 bits.
off_t compute_writer_lock_offset(const std::filesystem::path& directory) {
  return kAddressLockOffset + 1 + static_cast<off_t>(read_inode(directory) % (1U << 30U));
}

/// Returns errno, or zero.
int lock_byte(int descriptor, off_t offset) {
  struct flock lock = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  return fcntl(descriptor, F_OFD_SETLK, &lock) == 0 ? 0 : errno;
}

/// Takes no lock on a file system that has none. Throws std::system_error.
FileHandle acquire_writer_lock(const std::filesystem::path& directory) {
  FileHandle file(directory / kFileName, O_WRONLY | O_CREAT);
  const int error_number = lock_byte(file.get_descriptor(), compute_writer_lock_offset(directory));
  if (error_number != 0 && !is_locking_unsupported(error_number))
    throw std::system_error(error_number, std::generic_category());
  // A starting process may have replaced the file since it was opened.
  struct stat status {};
  check_system_call(fstat(file.get_descriptor(), &status));
  if (status.st_ino != read_inode(directory / kFileName)) throw std::system_error(EAGAIN, std::generic_category());
  return file;
}

/// Throws nlohmann::json::exception if the file is missing or malformed, and Error if it cannot be read.
nlohmann::json read_json_file(const std::filesystem::path& path) {
  return nlohmann::json::parse(read_text_if_present(path).value_or(""));
}

/// True if the file is a hard link to that of another directory, or a copy of it.
bool names_other_directory(const std::filesystem::path& directory) {
  try {
    const auto inode = read_json_file(directory / kFileName).at("directory_inode");
    return inode != read_inode(directory);
  } catch (const nlohmann::json::exception&) {
    return false;
  }
}

/// A snapshot that `cp -al` has made would share the lock and the addresses. Throws std::system_error.
void remove_hard_linked_file(const std::filesystem::path& directory) {
  if (!has_other_hard_link(directory / kFileName)) return;
  // Of two processes that start at once, one could otherwise remove the file that the other has just locked.
  const FileHandle lock = acquire_writer_lock(directory);
  if (has_other_hard_link(directory / kFileName) && !is_directory_in_use(directory))
    std::filesystem::remove(directory / kFileName);
}

[[noreturn]] void throw_lock_error(const std::filesystem::path& directory, int error_number) {
  if (error_number == EAGAIN) throw_error("the data directory {} is in use by another process", directory.string());
  throw_error("cannot lock {}: {}", (directory / kFileName).string(), std::generic_category().message(error_number));
}

}  // namespace

/// Open file description locks can be tested without taking them, so a client never makes a starting node fail.
bool is_directory_in_use(const std::filesystem::path& directory) {
  const int descriptor = open((directory / kFileName).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  struct flock lock = {.l_type = F_RDLCK, .l_start = kAddressLockOffset, .l_len = 1};
  const bool has_conflict =
      fcntl(descriptor, F_OFD_GETLK, &lock) == 0 ? lock.l_type != F_UNLCK : is_host_lock_held(directory / kFileName);
  close(descriptor);
  return has_conflict && !(has_other_hard_link(directory / kFileName) && names_other_directory(directory));
}

FileHandle lock_stopped_directory(const std::filesystem::path& directory) {
  try {
    return acquire_writer_lock(directory);
  } catch (const std::system_error& error) {
    throw_lock_error(directory, error.code().value());
  }
}

EndpointFile::EndpointFile(const std::filesystem::path& directory) : path_(directory / kFileName) {
  try {
    create_private_directory(std::filesystem::absolute(directory));
  } catch (const std::system_error& error) {
    throw_error("cannot create the data directory {}: {}", directory.string(), error.code().message());
  }
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (is_directory_in_use(directory) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kLockTimeout / 100);
  }
  if (const std::error_code error = capture_error([&] { remove_hard_linked_file(directory); })) {
    throw_lock_error(directory, error.value());
  }
  descriptor_ = open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor_ < 0) {
    throw_error("cannot write to the data directory {}: {}", directory.string(),
                std::generic_category().message(errno));
  }
  int error_number = lock_byte(descriptor_, compute_writer_lock_offset(directory));
  if (error_number == 0) error_number = lock_byte(descriptor_, kAddressLockOffset);
  if (is_locking_unsupported(error_number))
    error_number = capture_error([&] { host_lock_ = acquire_host_lock(path_); }).value();
  if (error_number == 0 && ftruncate(descriptor_, 0) != 0) error_number = errno;
  if (error_number != 0) {
    close(descriptor_);
    throw_lock_error(directory, error_number);
  }
}

EndpointFile::~EndpointFile() { close(descriptor_); }

void EndpointFile::publish(const Endpoints& endpoints) {
  endpoints_ = endpoints;
  const std::filesystem::path& secret_file = endpoints.secret_file;
  const nlohmann::json content = {
      {"addresses", endpoints.addresses},
      {"secret_file", encode_native_text(secret_file.empty() ? secret_file : absolute(secret_file))},
      {"is_starting", endpoints.is_starting ? 1 : 0},
      {"directory_inode", read_inode(path_.parent_path())}};
  const std::string text = content.dump() + "\n";
  if (pwrite(descriptor_, text.data(), text.size(), 0) != std::ssize(text)) {
    throw_error("cannot write {}: {}", path_.string(), std::generic_category().message(errno));
  }
}

void EndpointFile::finish_start() {
  if (!endpoints_.is_starting) return;
  try {
    publish({endpoints_.addresses, endpoints_.secret_file});
  } catch (const Error&) {
    return;
  }
}

Endpoints read_endpoints(const std::filesystem::path& directory) {
  try {
    const nlohmann::json content = read_json_file(directory / kFileName);
    return {content.at("addresses").get<std::vector<Address>>(), decode_native_text(content.at("secret_file")),
            content.value("is_starting", 0) != 0};
  } catch (const nlohmann::json::exception&) {
    return {};  // The file is empty while a process starts, and is never synced.
  }
}

std::vector<Address> read_local_node_addresses(const std::filesystem::path& directory) {
  try {
    const nlohmann::json content = read_json_file(directory / kClusterFileName);
    std::vector<Address> addresses;
    for (const nlohmann::json& node : content.at("nodes")) addresses.push_back(node.at("address").get<Address>());
    return addresses;
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

DirectoryUse find_endpoints(const std::vector<std::filesystem::path>& directories) {
  DirectoryUse use;
  std::vector<Address>& addresses = use.endpoints.addresses;
  for (const std::filesystem::path& directory : expand_directories(directories)) {
    if (!is_directory_in_use(directory)) continue;
    use.is_in_use = true;
    const Endpoints endpoints = read_endpoints(directory);
    use.endpoints.is_starting |= endpoints.is_starting;
    if (addresses.empty()) use.endpoints.secret_file = endpoints.secret_file;
    for (const Address& address : endpoints.addresses) {
      if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
    }
  }
  return use;
}

std::vector<std::filesystem::path> expand_directories(const std::vector<std::filesystem::path>& directories) {
  std::set<std::filesystem::path> paths;
  for (const std::filesystem::path& directory : directories) {
    std::error_code error;
    std::filesystem::directory_iterator entries(directory, error);
    if (error) throw_error("cannot read the directory {}: {}", directory.string(), error.message());
    paths.insert(std::filesystem::canonical(directory));
    const bool is_archive = std::filesystem::exists(directory / kArchiveIdentityName);
    for (const std::filesystem::directory_entry& entry : entries) {
      if (is_archive && parse_step_directory_name(entry.path().filename().string())) continue;
      error = capture_error([&] {
        if (!entry.is_directory()) return;
        check_system_call(access(entry.path().c_str(), R_OK | X_OK));
        paths.insert(std::filesystem::canonical(entry.path()));
      });
      // The disk of one node may have failed, and the others have its steps. Only root may read lost+found.
      if (error && !proves_absence(error) && error != std::errc::permission_denied)
        print_to_stderr("warning: skipping {}, which cannot be read: {}\n", entry.path().string(), error.message());
    }
  }
  return {paths.begin(), paths.end()};
}

}  // namespace nudge
