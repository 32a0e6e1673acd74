// A simulated disk as the offline readers see it.
#pragma once

#include "base/check.h"
#include "platform/disk.h"
#include "simulator/volume.h"

namespace nudge {

/// Supports only the blocking methods, which take no virtual time.
class VolumeReader : public Disk {
 public:
  explicit VolumeReader(const Volume& volume) : volume_(volume) {}

  [[nodiscard]] std::vector<FileInfo> list_files() override {
    std::vector<FileInfo> files;
    files.reserve(volume_.files.size());
    for (const auto& [name, file] : volume_.files) files.push_back({name, file.get_size_bytes()});
    return files;
  }
  [[nodiscard]] Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    const auto file = volume_.files.find(name);
    if (file == volume_.files.end()) throw MissingFileError(fmt::format("cannot read {}: no such file", name));
    return file->second.read(offset, size);
  }
  [[nodiscard]] bool is_copy(const std::string& name) override {
    return volume_.files.contains(name) && volume_.files.at(name).is_copy();
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return volume_.get_free_bytes(); }
  [[nodiscard]] FileSystemInfo get_file_system_info() const override { return {.is_in_memory = volume_.is_in_memory}; }

  void read(const std::string& name, std::uint64_t /*offset*/, std::uint64_t /*size*/,
            ReadCallback /*callback*/) override {
    refuse_access(name);
  }
  void write(const std::string& name, std::uint64_t /*offset*/, BufferChain /*data*/,
             WriteCallback /*callback*/) override {
    refuse_access(name);
  }
  void replace(const std::string& name, BufferChain /*data*/, WriteCallback /*callback*/) override {
    refuse_access(name);
  }
  void remove(const std::string& name, WriteCallback /*callback*/) override { refuse_access(name); }

 private:
  static void refuse_access(const std::string& name) {
    throw_error("only blocking reads of {} are possible offline", name);
  }

  const Volume& volume_;
};

}  // namespace nudge
