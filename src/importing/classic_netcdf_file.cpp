// Reads the classic NetCDF formats CDF-1, CDF-2 and CDF-5. The NetCDF library does not tell where a variable ends, and
// reads the missing part of a truncated file as zeros.
#include <algorithm>
#include <bit>

#include "base/check.h"
#include "importing/value_decoder.h"
#include "importing/variable_file.h"

namespace nudge::mesh {
namespace {

constexpr std::uint64_t kDimensionListTag = 10;
constexpr std::uint64_t kVariableListTag = 11;
constexpr std::uint64_t kAttributeListTag = 12;

std::uint64_t pad_classic_size(std::uint64_t size_bytes) { return (size_bytes + 3) / 4 * 4; }

/// Saturates at 2^62 bytes, which no file has.
std::uint64_t multiply_sizes(std::uint64_t first, std::uint64_t second) {
  constexpr std::uint64_t kMaxSizeBytes = 1ULL << 62;
  return second != 0 && first > kMaxSizeBytes / second ? kMaxSizeBytes : first * second;
}

std::uint64_t load_big_endian(const char* bytes, std::size_t size_bytes) {
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < size_bytes; ++index) bits = bits << 8U | static_cast<std::uint8_t>(bytes[index]);
  return bits;
}

double load_classic_number(const char* bytes, const StoredNumberType& type) {
  const std::uint64_t bits = load_big_endian(bytes, type.size_bytes);
  if (type.kind == StoredNumberType::Kind::kUnsigned) return static_cast<double>(bits);
  if (type.kind == StoredNumberType::Kind::kSigned) {
    const std::size_t shift = 64 - 8 * type.size_bytes;
    return static_cast<double>(static_cast<std::int64_t>(bits << shift) >> shift);
  }
  return type.size_bytes == sizeof(double) ? std::bit_cast<double>(bits)
                                           : std::bit_cast<float>(static_cast<std::uint32_t>(bits));
}

/// Takes the fields of the header in order.
class ClassicHeaderReader {
 public:
  ClassicHeaderReader(const SourceFile& file, int version) : file_(file), version_(version) {}

  [[noreturn]] void refuse_header(std::string_view cause) const {
    throw_error("its NetCDF header is damaged: it has {} before byte {}", cause, offset_);
  }

  std::uint64_t read_count() { return read_integer(version_ == 5 ? 8 : 4); }
  std::uint64_t read_offset() { return read_integer(version_ == 1 ? 4 : 8); }

  /// Nothing if the writer has streamed the records without counting them.
  std::optional<std::uint64_t> read_record_count() {
    const std::uint64_t count = read_count();
    return count == (version_ == 5 ? ~0ULL : 0xffffffffULL) ? std::nullopt : std::optional(count);
  }

  std::string read_name() {
    constexpr std::uint64_t kMaxNameBytes = 4096;
    const std::uint64_t size_bytes = read_count();
    if (size_bytes > kMaxNameBytes) refuse_header(fmt::format("a name of {} bytes", size_bytes));
    return read_padded_bytes(size_bytes);
  }

  std::uint64_t read_list_length(std::uint64_t expected_tag) {
    const std::uint64_t tag = read_integer(4);
    const std::uint64_t length = read_count();
    if (tag != expected_tag && (tag != 0 || length != 0)) refuse_header(fmt::format("the list tag {}", tag));
    return length;
  }

  /// Nothing for characters.
  std::optional<StoredNumberType> read_type() {
    using enum StoredNumberType::Kind;
    constexpr std::uint64_t kCharacterType = 2;
    static const std::map<std::uint64_t, StoredNumberType> kTypes{
        {1, {kSigned, 1}},   {3, {kSigned, 2}},   {4, {kSigned, 4}},   {5, {kFloat, 4}},   {6, {kFloat, 8}},
        {7, {kUnsigned, 1}}, {8, {kUnsigned, 2}}, {9, {kUnsigned, 4}}, {10, {kSigned, 8}}, {11, {kUnsigned, 8}}};
    const std::uint64_t code = read_integer(4);
    if (code == kCharacterType) return std::nullopt;
    if (!kTypes.contains(code)) refuse_header(fmt::format("the type {}", code));
    return kTypes.at(code);
  }

  std::map<std::string, StoredAttribute> read_attributes() {
    std::map<std::string, StoredAttribute> attributes;
    for (std::uint64_t count = read_list_length(kAttributeListTag); count > 0; --count) {
      StoredAttribute& attribute = attributes[read_name()];
      const std::optional<StoredNumberType> type = read_type();
      const std::uint64_t length = read_count();
      const std::uint64_t size_bytes = multiply_sizes(length, type ? type->size_bytes : 1);
      if (length > kMaxAttributeLength) {
        file_.check_size(offset_ += pad_classic_size(size_bytes));
        continue;
      }
      const std::string bytes = read_padded_bytes(size_bytes);
      if (!type || length == 0) attribute.texts.push_back(bytes.substr(0, bytes.find('\0')));
      attribute.type = type.value_or(StoredNumberType{});
      for (std::size_t index = 0; type && index < length; ++index)
        attribute.numbers.push_back(load_classic_number(&bytes[index * type->size_bytes], *type));
    }
    return attributes;
  }

 private:
  std::uint64_t read_integer(std::size_t size_bytes) {
    return load_big_endian(read_padded_bytes(size_bytes).data(), size_bytes);
  }

  std::string read_padded_bytes(std::uint64_t size_bytes) {
    file_.check_size(offset_ + size_bytes);
    return file_.read_text(std::exchange(offset_, offset_ + pad_classic_size(size_bytes)), size_bytes);
  }

  const SourceFile& file_;
  int version_;
  std::uint64_t offset_ = 4;  ///< The signature comes first.
};

struct ClassicVariable {
  StoredVariable description;
  bool has_records = false;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;              ///< Of one record if it has records. Without padding.
  std::vector<std::uint64_t> strides_bytes;  ///< By dimension.
};

class ClassicNetcdfFile final : public VariableFile {
 public:
  ClassicNetcdfFile(const SourceFile& file, int version) : file_(file) {
    ClassicHeaderReader reader(file, version);
    const std::optional<std::uint64_t> record_count = reader.read_record_count();
    std::vector<StoredDimension> dimensions;
    for (std::uint64_t count = reader.read_list_length(kDimensionListTag); count > 0; --count) {
      const std::string name = reader.read_name();
      dimensions.push_back({reader.read_count(), {name}, name});
    }
    reader.read_attributes();
    for (std::uint64_t count = reader.read_list_length(kVariableListTag); count > 0; --count)
      variables_.push_back(read_variable(reader, dimensions));
    locate_records(record_count);
    for (const ClassicVariable& variable : variables_) check_variable_end(variable);
  }

  [[nodiscard]] std::optional<StoredVariable> find_variable(const std::string& path) const override {
    const auto match = find_entry(path.substr(path.starts_with('/') ? 1 : 0));
    return match == variables_.end() ? std::nullopt : std::optional(match->description);
  }

  void read_stored_values(const StoredVariable& variable, std::span<const std::size_t> start,
                          std::span<const std::size_t> shape, std::span<double> values) const override {
    const ClassicVariable& entry = *find_entry(variable.path);
    const StoredNumberType type = variable.type.value();
    // One read takes the dimensions from `split` on, unless it would skip many bytes.
    constexpr std::uint64_t kMaxSkippedBytes = 4096;
    constexpr std::uint64_t kMaxReadBytes = 1 << 20;
    std::size_t split = shape.size();
    std::uint64_t read_bytes = type.size_bytes;
    for (; split > 0; --split) {
      const std::uint64_t added_bytes = (shape[split - 1] - 1) * entry.strides_bytes[split - 1];
      const bool has_large_gaps = entry.strides_bytes[split - 1] > read_bytes + kMaxSkippedBytes;
      if (added_bytes > 0 && (has_large_gaps || (split < shape.size() && added_bytes > kMaxReadBytes))) break;
      read_bytes += added_bytes;
    }
    const auto list_offsets = [&](std::size_t first, std::size_t end) {
      std::vector<std::uint64_t> offsets{0};
      for (std::size_t dimension = first; dimension < end; ++dimension) {
        for (const std::uint64_t offset : std::exchange(offsets, {})) {
          for (std::size_t index = 0; index < shape[dimension]; ++index)
            offsets.push_back(offset + index * entry.strides_bytes[dimension]);
        }
      }
      return offsets;
    };
    std::uint64_t first_offset = entry.offset;
    for (std::size_t index = 0; index < start.size(); ++index)
      first_offset += start[index] * entry.strides_bytes[index];
    const std::vector<std::uint64_t> value_offsets = list_offsets(split, shape.size());
    std::string bytes(read_bytes, '\0');
    auto output = values.begin();
    for (const std::uint64_t read_offset : list_offsets(0, split)) {
      file_.read_bytes(first_offset + read_offset, as_writable_bytes(std::span(bytes)));
      for (const std::uint64_t offset : value_offsets) *output++ = load_classic_number(&bytes[offset], type);
    }
  }

  [[nodiscard]] std::vector<std::string> list_variable_paths() const override {
    std::vector<std::string> paths;
    paths.reserve(variables_.size());
    for (const ClassicVariable& variable : variables_) paths.push_back(variable.description.path);
    return paths;
  }

  [[nodiscard]] std::vector<std::string> list_dimension_names(const StoredVariable& variable) const override {
    std::vector<std::string> names;
    names.reserve(variable.dimensions.size());
    for (const StoredDimension& dimension : variable.dimensions) names.push_back(dimension.names.front());
    return names;
  }

 private:
  [[nodiscard]] std::vector<ClassicVariable>::const_iterator find_entry(const std::string& path) const {
    return std::ranges::find(variables_, path, [](const ClassicVariable& entry) { return entry.description.path; });
  }

  [[nodiscard]] static ClassicVariable read_variable(ClassicHeaderReader& reader,
                                                     const std::vector<StoredDimension>& dimensions) {
    constexpr std::uint64_t kMaxDimensionCount = 1024;
    ClassicVariable variable{{reader.read_name()}};
    StoredVariable& description = variable.description;
    const std::uint64_t dimension_count = reader.read_count();
    if (dimension_count > kMaxDimensionCount) reader.refuse_header(fmt::format("{} dimensions", dimension_count));
    for (std::uint64_t index = 0; index < dimension_count; ++index) {
      const std::uint64_t id = reader.read_count();
      // The dimension of the records has the length 0, and only comes first.
      if (id >= dimensions.size() || (index > 0 && dimensions[id].length == 0))
        reader.refuse_header(fmt::format("the dimension id {}", id));
      description.dimensions.push_back(dimensions[id]);
    }
    description.attributes = reader.read_attributes();
    description.type = reader.read_type();
    if (description.type) description.unwritten_value = get_default_fill_value(*description.type);
    reader.read_count();  // The size, which is too narrow for a large variable.
    variable.offset = reader.read_offset();
    if (variable.offset >> 63U != 0) reader.refuse_header("a negative offset");
    variable.has_records = dimension_count > 0 && description.dimensions.front().length == 0;
    variable.size_bytes = description.type ? description.type->size_bytes : 1;
    variable.strides_bytes.resize(dimension_count);
    for (std::size_t index = dimension_count; index-- > (variable.has_records ? 1 : 0);) {
      variable.strides_bytes[index] = variable.size_bytes;
      variable.size_bytes = multiply_sizes(variable.size_bytes, description.dimensions[index].length);
    }
    return variable;
  }

  /// A record has one part of each variable with records. The parts are padded unless there is only one.
  void locate_records(std::optional<std::uint64_t> record_count) {
    const bool is_padded = std::ranges::count(variables_, true, &ClassicVariable::has_records) > 1;
    std::uint64_t record_bytes = 0;
    std::uint64_t first_offset = file_.get_size_bytes();
    for (const ClassicVariable& variable : variables_) {
      if (!variable.has_records) continue;
      const std::uint64_t part_bytes = is_padded ? pad_classic_size(variable.size_bytes) : variable.size_bytes;
      record_bytes = multiply_sizes(record_bytes + part_bytes, 1);
      first_offset = std::min(first_offset, variable.offset);
    }
    if (record_bytes == 0) return;
    // A partial record is counted, so that it is found to be truncated.
    const std::uint64_t streamed_count = (file_.get_size_bytes() - first_offset + record_bytes - 1) / record_bytes;
    for (ClassicVariable& variable : variables_) {
      if (!variable.has_records) continue;
      variable.strides_bytes.front() = record_bytes;
      variable.description.dimensions.front().length = record_count.value_or(streamed_count);
    }
  }

  void check_variable_end(const ClassicVariable& variable) const {
    const std::uint64_t part_count = variable.has_records ? variable.description.dimensions.front().length : 1;
    if (part_count == 0) return;
    const std::uint64_t stride_bytes = variable.has_records ? variable.strides_bytes.front() : 0;
    file_.check_size(variable.offset + multiply_sizes(part_count - 1, stride_bytes) + variable.size_bytes);
  }

  const SourceFile& file_;
  std::vector<ClassicVariable> variables_;
};

}  // namespace

std::unique_ptr<VariableFile> open_classic_netcdf_file(const SourceFile& file) {
  const std::string signature = file.read_text(0, 4);
  if (signature != "CDF\1" && signature != "CDF\2" && signature != "CDF\5") return nullptr;
  return std::make_unique<ClassicNetcdfFile>(file, signature.back());
}

}  // namespace nudge::mesh
