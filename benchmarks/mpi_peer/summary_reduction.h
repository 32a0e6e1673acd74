// The global minimum and exact sum of one step, as a single nonblocking MPI_Iallreduce.
#pragma once

#include <mpi.h>

#include "mpi_peer/local_patches.h"

namespace nudge::peer {

class SummaryReduction {
 public:
  SummaryReduction();
  SummaryReduction(const SummaryReduction&) = delete;
  SummaryReduction& operator=(const SummaryReduction&) = delete;
  ~SummaryReduction();

  /// Collective. The previous reduction of this object must have been waited for.
  void start_reduction(const LocalPatches& patches);
  /// Returns zeros if no reduction was started yet.
  stencil::Summary wait_for_result();

 private:
  /// The sum is a fixed-point number with 80 fraction bits. It is exact for patch sums from 2^-28 and totals to 2^47.
  struct __attribute__((packed)) Partial {
    __int128 sum = 0;
    double min = 0;
  };

  static void combine_partials(void* input, void* result, int* count, MPI_Datatype* type);

  MPI_Datatype type_ = MPI_DATATYPE_NULL;
  MPI_Op operation_ = MPI_OP_NULL;
  MPI_Request request_ = MPI_REQUEST_NULL;
  Partial partial_;
};

}  // namespace nudge::peer
