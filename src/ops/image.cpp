#include "ops/image.h"

namespace microtome::ops {

std::vector<TraceSpan> describe(std::span<const flow::Span> trace) {
  std::vector<TraceSpan> spans;
  for (const flow::Span& span : trace) {
    const auto micros = [&](Time time) { return to_ms(time - trace.front().start) * 1000; };
    spans.push_back({span.stage, span.node == kAnyNode ? -1 : static_cast<std::int64_t>(span.node),
                     micros(span.start), micros(span.end), span.extents});
  }
  return spans;
}

}  // namespace microtome::ops
