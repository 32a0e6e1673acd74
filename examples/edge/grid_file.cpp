#include <hdf5.h>
#include <hdf5_hl.h>

#include <algorithm>
#include <cmath>

#include "edge.h"

namespace edge {
namespace {

/// Several times faster than std::lerp, which matters because the volume_weight is evaluated in every flux update.
double interpolate_linearly(double lower, double upper, double fraction) { return lower + fraction * (upper - lower); }

class GridFile {
 public:
  explicit GridFile(const std::filesystem::path& path)
      : path_(path), file_(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT)) {
    check_requirement(file_ >= 0, "the HDF5 format");
  }
  GridFile(const GridFile&) = delete;
  GridFile& operator=(const GridFile&) = delete;
  ~GridFile() { H5Fclose(file_); }

  [[nodiscard]] double read_number(const std::string& name, double min_value, double max_value) const {
    double value = 0;
    check_requirement(
        has_rank(name, 0) && H5LTread_dataset_double(file_, name.c_str(), &value) >= 0 && value >= min_value &&
            value <= max_value,
        "a scalar dataset '" + name + "' from " + std::to_string(min_value) + " to " + std::to_string(max_value));
    return value;
  }

  /// Returns the bilinear interpolant of a dataset that is sampled at the centers of uniform cells in x and y.
  [[nodiscard]] GridFunction read_function(const std::string& name, double width) const {
    std::array<hsize_t, 2> shape{};
    check_requirement(has_rank(name, 2) &&
                          H5LTget_dataset_info(file_, name.c_str(), shape.data(), nullptr, nullptr) >= 0 &&
                          std::ranges::min(shape) >= 1 && std::ranges::max(shape) <= 8192,
                      "a 2D dataset '" + name + "' with 1 to 8192 samples per axis");
    std::vector<double> values(shape[0] * shape[1]);
    check_requirement(H5LTread_dataset_double(file_, name.c_str(), values.data()) >= 0 &&
                          std::ranges::all_of(values, [](double value) { return std::isfinite(value); }),
                      "finite numbers in '" + name + "'");
    return [=](const nudge::mesh::Point& point) {
      const auto find_position = [](double fraction, double count) {
        return std::clamp(fraction * count - 0.5, 0.0, count - 1);
      };
      const double x = find_position(point[0] / width, static_cast<double>(shape[0]));
      const double y = find_position(point[1], static_cast<double>(shape[1]));
      const auto i = static_cast<hsize_t>(x), j = static_cast<hsize_t>(y);
      const auto interpolate_row = [&](hsize_t row) {
        return interpolate_linearly(values[row * shape[1] + j], values[row * shape[1] + std::min(j + 1, shape[1] - 1)],
                                    y - static_cast<double>(j));
      };
      return interpolate_linearly(interpolate_row(i), interpolate_row(std::min(i + 1, shape[0] - 1)),
                                  x - static_cast<double>(i));
    };
  }

 private:
  [[nodiscard]] bool has_rank(const std::string& name, int expected_rank) const {
    int rank = 0;
    return H5LTget_dataset_ndims(file_, name.c_str(), &rank) >= 0 && rank == expected_rank;
  }
  void check_requirement(bool is_met, const std::string& requirement) const {
    if (!is_met) throw nudge::Error("the grid file '" + path_ + "' must have " + requirement + "; see create_grid.py");
  }

  std::string path_;
  hid_t file_;
};

}  // namespace

Grid read_grid(const std::filesystem::path& path) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const GridFile file(path);
  const double width = file.read_number("width", 1e-3, 1e6);
  return {width,
          file.read_number("separatrix_fraction", 0.01, 1),
          file.read_number("leg_fraction", 0, 0.49),
          file.read_function("line_length", width),
          file.read_function("curvature", width),
          file.read_number("twist_shift", -1e9, 1e9),
          file.read_number("shear", -100, 100)};
}

}  // namespace edge
