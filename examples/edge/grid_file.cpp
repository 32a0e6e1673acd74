#include <hdf5.h>
#include <hdf5_hl.h>

#include <algorithm>
#include <cmath>

#include "edge.h"

namespace edge {
namespace {

/// Several times faster than std::lerp.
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
    // Conversions between double and the unsigned hsize_t are slow.
    const auto x_count = static_cast<int>(shape[0]), y_count = static_cast<int>(shape[1]);
    return [=, x_size = static_cast<double>(x_count),
            y_size = static_cast<double>(y_count)](const nudge::mesh::Point& point) {
      const double x = std::clamp(point[0] / width * x_size - 0.5, 0.0, x_size - 1);
      const double y = std::clamp(point[1] * y_size - 0.5, 0.0, y_size - 1);
      const int i = static_cast<int>(x), j = static_cast<int>(y);
      const auto interpolate_row = [&](int row) {
        return interpolate_linearly(values[row * y_count + j], values[row * y_count + std::min(j + 1, y_count - 1)],
                                    y - j);
      };
      return interpolate_linearly(interpolate_row(i), interpolate_row(std::min(i + 1, x_count - 1)), x - i);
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
