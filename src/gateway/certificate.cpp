#include "gateway/certificate.h"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace microtome::gateway {
namespace {

bool is_in_date(const wire::TlsContext& context) {
  const X509* certificate = SSL_CTX_get0_certificate(context.get());
  return X509_cmp_timeframe(nullptr, X509_get0_notBefore(certificate), X509_get0_notAfter(certificate)) == 0;
}

}  // namespace

// File times are coarse, so a file that has only just changed could change again and keep its stamp.
bool Certificate::may_have_changed() {
  constexpr std::time_t kCoarsestS = 2;
  bool recent = false;
  const auto stamp = [&](const Path& path) -> Stamp {
    struct stat file{};
    if (::stat(path.c_str(), &file) != 0) return {};
    recent |= std::time(nullptr) - file.st_ctim.tv_sec <= kCoarsestS;
    return {file.st_dev, file.st_ino, (file.st_ctim.tv_sec * 1'000'000'000ULL) + file.st_ctim.tv_nsec};
  };
  const std::array stamps{stamp(cert_file_), stamp(key_file_)};
  return std::exchange(settled_, recent ? std::nullopt : std::optional(stamps)) != stamps;
}

Result<Certificate::Pair> Certificate::read_change() {
  if (!may_have_changed()) return {};
  const auto cert_pem = read_file(cert_file_);
  const auto key_pem = read_file(key_file_);
  if (!cert_pem || !key_pem) settled_.reset();  // The process may only be short of descriptors.
  const std::pair read(cert_pem.value_or(""), key_pem.value_or(""));
  if (std::exchange(last_read_, read) == read) return {};
  if (!cert_pem || !key_pem)
    return fail(Code::invalid, "{}", (cert_pem ? key_pem : cert_pem).error().message);
  return Pair{MT_TRY(wire::make_server_context({.cert_pem = *cert_pem, .key_pem = *key_pem})), *cert_pem};
}

void Certificate::serve(Pair pair) {
  wire::note_expiry("gateway", pair.cert_pem);
  context_ = std::move(pair.context);
}

Result<> Certificate::load() {
  serve(MT_TRY(read_change()));
  return {};
}

void Certificate::collect_change() {
  constexpr Duration kPatience = 1s;
  const bool overdue = reading_.valid();
  if (!overdue) {
    std::packaged_task task([this] { return read_change(); });
    reading_ = task.get_future();
    reader_.submit(std::move(task));
  }
  if (reading_.wait_for(overdue ? 0s : kPatience) != std::future_status::ready) return;
  if (auto changed = reading_.get(); !changed) {
    spdlog::warn("still serving the last certificate: {}", changed.error().message);
  } else if (changed->context) {
    next_ = *std::move(changed);
    if (!is_in_date(next_.context))
      spdlog::warn("by this machine's clock, {} is not yet or no longer valid", cert_file_.string());
  }
}

const wire::TlsContext& Certificate::context() {
  collect_change();
  if (next_.context && (is_in_date(next_.context) || !is_in_date(context_))) {
    spdlog::info("now serving the certificate in {}", cert_file_.string());
    serve(std::exchange(next_, {}));
  }
  return context_;
}

}  // namespace microtome::gateway
