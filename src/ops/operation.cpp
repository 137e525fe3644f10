#include "ops/operation.h"

#include "ops/box.h"
#include "ops/fetch.h"
#include "ops/loan.h"
#include "ops/reformat.h"
#include "ops/render.h"
#include "ops/slice.h"
#include "ops/summary.h"

namespace microtome::ops {

const Operations& all_operations() {
  static const Operations all{
      {SliceJob::kName, SliceJob::leaf},     {ReformatJob::kName, ReformatJob::leaf},
      {BoxJob::kName, BoxJob::leaf},         {LoanJob::kName, LoanJob::leaf},
      {SummaryJob::kName, SummaryJob::leaf}, {RenderJob::kName, RenderJob::leaf},
      {FetchJob::kName, FetchJob::leaf},     {SliceJob::kByCubes, SliceJob::cube_leaf}};
  return all;
}

}  // namespace microtome::ops
