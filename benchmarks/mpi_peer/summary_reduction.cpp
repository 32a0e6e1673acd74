#include "mpi_peer/summary_reduction.h"

#include <cmath>

namespace nudge::peer {
namespace {

constexpr double kFixedPointScale = 0x1p80;

}  // namespace

SummaryReduction::SummaryReduction() {
  MPI_Type_contiguous(sizeof(Partial), MPI_BYTE, &type_);
  MPI_Type_commit(&type_);
  MPI_Op_create(combine_partials, /*commute=*/1, &operation_);
}

SummaryReduction::~SummaryReduction() {
  wait_for_result();
  MPI_Op_free(&operation_);
  MPI_Type_free(&type_);
}

void SummaryReduction::start_reduction(const LocalPatches& patches) {
  partial_ = {.min = stencil::Summary().min};
  for (const auto& [index, patch] : patches) {
    double patch_sum = 0;
    for (const stencil::Summary& summary : patch.task_summaries) {
      patch_sum += summary.sum;
      partial_.min = std::fmin(partial_.min, summary.min);
    }
    partial_.sum += static_cast<__int128>(patch_sum * kFixedPointScale);
  }
  MPI_Iallreduce(MPI_IN_PLACE, &partial_, 1, type_, operation_, MPI_COMM_WORLD, &request_);
}

stencil::Summary SummaryReduction::wait_for_result() {
  MPI_Wait(&request_, MPI_STATUS_IGNORE);
  return {partial_.min, static_cast<double>(partial_.sum) / kFixedPointScale};
}

void SummaryReduction::combine_partials(void* input, void* result, int* count, MPI_Datatype* /*type*/) {
  for (int index = 0; index < *count; ++index) {
    const Partial& source = static_cast<const Partial*>(input)[index];
    Partial& target = static_cast<Partial*>(result)[index];
    target = {target.sum + source.sum, std::fmin(target.min, source.min)};
  }
}

}  // namespace nudge::peer
