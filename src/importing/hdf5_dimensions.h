// The names of the dimensions of HDF5 datasets, and the layout that NetCDF-4 gives its variables in HDF5.
#pragma once

#include "importing/hdf5_objects.h"

namespace nudge::mesh {

/// NetCDF-4 puts this before the name of a variable if a dimension has that name, and the variable is not its scale.
inline constexpr std::string_view kNonCoordinatePrefix = "_nc4_non_coord_";

/// The part of `path` up to and including its last slash.
[[nodiscard]] std::string get_group_prefix(const std::string& path);

/// True for the dataset that NetCDF-4 creates for a dimension without a coordinate variable.
[[nodiscard]] bool is_dimension_placeholder(const Hdf5Handle& dataset);

/// The dimensions of `dataset`, which is at `path` in `file`. The lengths are its own, and not those of its scales.
[[nodiscard]] std::vector<StoredDimension> read_hdf5_dimensions(const Hdf5Handle& file, const Hdf5Handle& dataset,
                                                                const std::string& path);

/// By the path of each dataset of `file`, the names that the NetCDF library gives its dimensions if it has no scales.
[[nodiscard]] std::map<std::string, std::vector<std::string>> generate_dimension_names(const Hdf5Handle& file);

}  // namespace nudge::mesh
