#include "formats/remote/server.h"

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>
#include <thread>

#include "formats/text.h"

namespace microtome::formats::remote {
namespace {

using Tree = boost::property_tree::ptree;
using Kind = Object::Kind;

constexpr unsigned kUsualAttempts = 11;  // Their pauses add up to about a minute.
constexpr unsigned kFirstAttempts = 3;   // For a server that has never answered, whose address may be wrong.
constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 20s;
constexpr Duration kStopLatency = 50ms;
constexpr std::size_t kMostUnannouncedBytes = 256 * kMiB;
constexpr std::size_t kMostTags = 100'000;  // A page has 1,000 keys.
constexpr int kDeepestTag = 16;

// Empty if it is not whole XML.
Tree parse_xml(const Reply& reply) try {
  const std::string_view text = text_of(reply.body.view());
  int depth = 0;  // The parser recurses.
  for (std::size_t at = 0, tags = 0; (at = text.find('<', at)) != text.npos; ++at) {
    const std::string_view tag = text.substr(at, text.find_first_of("<>", at + 1) - at);
    depth += tag.starts_with("</") ? -1 : tag.ends_with('/') ? 0 : 1;
    if (depth > kDeepestTag || ++tags > kMostTags) return {};
  }
  std::istringstream stream{std::string(text)};
  Tree tree;
  read_xml(stream, tree);
  return tree;
} catch (const boost::property_tree::ptree_error&) {
  return {};
}

// S3's name for an error. The rest of its answer may repeat our credentials, so it is never shown.
std::string error_name(const Reply& reply) {
  const std::string name = parse_xml(reply).get("Error.Code", "");
  const auto is_letter = [](char c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z'); };
  return name.size() <= 48 && std::ranges::all_of(name, is_letter) ? name : "";
}

Object file_of(std::string_view etag, std::string_view modified, std::uint64_t size) {
  if (etag.starts_with("W/")) etag.remove_prefix(2);
  const std::string_view mark = etag.empty() ? modified : trim(etag, "\"");
  return {Kind::file, !mark.empty(), size, mix64(std::hash<std::string_view>()(mark) + size)};
}

Object object_of(const Reply& reply, std::uint64_t size, bool may_be_page) {
  if (!reply.ok()) return {reply.status == 403 ? Kind::denied : Kind::absent};
  if (may_be_page && reply.header("content-type").starts_with("text/html")) return {Kind::page};
  return file_of(reply.header("etag"), reply.header("last-modified"), size);
}

struct Announced {
  Span span;
  std::uint64_t size = 0;
};

// What a successful reply says that its body is. A server may send the whole in place of a range.
Result<std::optional<Announced>> announced(const Reply& reply, const std::optional<Span>& asked) {
  if (reply.status == 200) {
    const auto size = parse_number<std::uint64_t>(reply.header("content-length"));
    return size ? std::optional(Announced{{0, *size}, *size}) : std::nullopt;
  }
  const auto range = parse_numbers<std::uint64_t>(reply.header("content-range"), "bytes -/");
  if (!asked || range.size() != 3 || range[0] != asked->first ||
      range[1] + 1 != std::min(asked->end, range[2]) || range[1] < range[0])
    return fail(Code::unavailable, "the server sent another range than was asked for");
  return Announced{{range[0], range[1] + 1}, range[2]};
}

Result<Page> page_of(const Reply& reply, std::string_view prefix, std::string_view token) {
  const auto broken = [] {
    return fail(Code::unavailable, "the server's listing is cut short or not valid");
  };
  const Tree result = parse_xml(reply).get_child("ListBucketResult", {});
  const bool encoded = result.get("EncodingType", "") == "url";
  const auto name_in = [&](const Tree& entry, const char* field) {
    std::string name = entry.get(field, "");
    if (encoded) std::ranges::replace(name, '+', ' ');
    return encoded ? unescaped(name) : name;
  };
  Page page;
  for (const auto& [tag, entry] : result) {
    if (tag != "Contents" && tag != "CommonPrefixes") continue;
    std::string name = name_in(entry, tag == "Contents" ? "Key" : "Prefix");
    const auto size = parse_number<std::uint64_t>(entry.get("Size", ""));
    if (!name.starts_with(prefix) || (tag == "Contents" && !size)) return broken();
    if (tag == "CommonPrefixes") {
      page.folders.push_back(std::move(name));
    } else if (size && !name.ends_with('/')) {  // Consoles mark a folder with such a key.
      page.files.emplace_back(std::move(name), file_of(entry.get("ETag", ""), "", *size));
    }
  }
  // A page may be short or even empty, and yet not be the last.
  const std::string truncated = result.get("IsTruncated", "");
  if (truncated == "false") return page;
  page.next = result.get("NextContinuationToken", "");
  if (truncated != "true" || page.next.empty() || page.next == token) return broken();
  return page;
}

// Between half and all of a pause that doubles, so that requests which failed together do not return so.
Duration pause_after(unsigned attempt, std::string_view retry_after) {
  const Duration most = std::min(kFirstPause * (1 << std::min(attempt - 1, 16U)), kLongestPause);
  const auto share = static_cast<int>(mix64(Clock::now().time_since_epoch().count()) % 512);
  const Duration asked = std::chrono::seconds(parse_number<std::uint16_t>(retry_after).value_or(0));
  return std::max((most / 2) + (most / 1024 * share), std::min<Duration>(asked, 1min));
}

}  // namespace

Server::Server(std::string origin, std::string login, std::string query, std::function<bool()> stopped)
    : origin_(std::move(origin)),
      login_(std::move(login)),
      query_(std::move(query)),
      stopped_(std::move(stopped)),
      most_attempts_(parse_number<unsigned>(variable({"AWS_MAX_ATTEMPTS"})).value_or(kUsualAttempts)),
      http_(stopped_) {}

Result<> Server::prepare() { return is_bucket() ? aws_.load() : Result<>(); }

Result<Request> Server::request_for(std::string_view key, std::string_view query) {
  if (is_bucket()) return aws_.request(http_, origin_.substr(origin_.rfind('/') + 1), key, query);
  const std::size_t colon = std::min(login_.find(':'), login_.size());
  // What the user has escaped stays as it is.
  return Request{.url = fmt::format("{}/{}{}", origin_, escaped(key, "/%!$&'()*+,;=:@"), query_),
                 .user = unescaped(login_.substr(0, colon)),
                 .password = unescaped(login_.substr(std::min(colon + 1, login_.size()))),
                 .follows_redirects = true};
}

Result<Reply> Server::persist(std::string_view key, std::string_view query, const Attempt& attempt) {
  for (unsigned count = 1;; ++count) {
    const Result<Request> request = request_for(key, query);
    Result<Reply> reply = request ? attempt(*request) : std::unexpected(request.error());
    std::string retry_after;
    if (reply) {
      answered_ = true;
      const long status = reply->status;
      const std::string name = reply->ok() ? "" : error_name(*reply);
      // From S3, only the answer to a HEAD has no name.
      const bool bare = name.empty() && (!is_bucket() || reply->body.empty());
      if (reply->ok() || (status == 404 && (bare || name == "NoSuchKey")) ||
          (status == 403 && (bare || name == "AccessDenied")))
        return reply;
      const bool moved = is_bucket() && aws_.follow(*request, *reply);
      if (moved && count < kFirstAttempts) continue;
      const bool passing = status >= 500 || status == 408 || status == 429 || name == "RequestTimeout" ||
                           (is_bucket() && status == 307);
      retry_after = reply->header("retry-after");
      reply = fail(passing ? Code::unavailable : Code::invalid, "the server answered {}{}{}", status,
                   name.empty() ? "" : " ", name);
    }
    if (reply.error().code != Code::unavailable) return reply;
    if (count >= (answered_ ? most_attempts_ : std::min(most_attempts_, kFirstAttempts)))
      return fail(Code::unavailable, "{} (tried {} times)", reply.error().message, count);
    for (const Time end = Clock::now() + pause_after(count, retry_after); Clock::now() < end && !stopped_();)
      std::this_thread::sleep_for(kStopLatency);
  }
}

Result<Object> Server::get(std::string_view key, std::optional<Span> span, const Destination& destination) {
  std::uint64_t size = 0;
  const auto fetch = [&](Request request) -> Result<Reply> {
    if (span) request.range = fmt::format("{}-{}", span->first, span->end - 1);
    std::optional<Announced> body;
    std::uint64_t received = 0;
    Bytes unannounced;
    std::optional<Reply> unwanted;
    const auto receive = [&](const Reply& reply, ByteView bytes) -> Result<> {
      answered_ = true;
      if (received == 0) body = MT_TRY(announced(reply, span));
      if (body && !destination.add) {
        size = body->size;
        unwanted = {reply.status, reply.headers, {}};
        return reply.status == 200 && !bytes.empty() ? fail(Code::superseded, "enough") : Result<>();
      }
      if (received == 0 && body) MT_TRY(destination.begin(body->span));
      received += bytes.size();
      if (body && received > body->span.end - body->span.first)
        return fail(Code::unavailable, "the server sent more than it announced");
      if (body) return destination.add(bytes);
      if (received > kMostUnannouncedBytes)
        return fail(Code::invalid, "the server does not give its length, which is over {} MiB",
                    kMostUnannouncedBytes / kMiB);
      unannounced.append(bytes);
      return {};
    };
    Result<Reply> reply = http_.send(request, receive);
    if (reply && reply->ok() && received == 0) MT_TRY(receive(*reply, {}));
    if (unwanted) return *std::move(unwanted);
    if (!reply || !reply->ok()) return reply;
    if (body && received < body->span.end - body->span.first)
      return fail(Code::unavailable, "the server's answer was cut short");
    size = body ? body->size : received;
    if (body || !destination.add) return reply;
    MT_TRY(destination.begin({0, size}));
    MT_TRY(destination.add(unannounced.view()));
    return reply;
  };
  const Reply reply = MT_TRY(persist(key, "", [&](const Request& request) {
    Result<Reply> first = fetch(request);
    if (!first || first->status != 416 || !span) return first;
    span.reset();  // The object is empty, or has shrunk.
    return fetch(request);
  }));
  return object_of(reply, size, !is_bucket());
}

Result<std::optional<Object>> Server::head(std::string_view key) {
  const Reply reply = MT_TRY(persist(key, "", [&](Request request) {
    request.method = "HEAD";
    Result<Reply> answer = http_.send(request);
    if (answer && (answer->status == 405 || answer->status == 501)) answer = Reply{200, {}, {}};
    return answer;
  }));
  const auto size = parse_number<std::uint64_t>(reply.header("content-length"));
  if (reply.ok() && !size) return std::nullopt;
  return object_of(reply, size.value_or(0), !is_bucket());
}

Result<std::optional<Page>> Server::list(std::string_view prefix, bool recursive, std::string_view token) {
  if (!is_bucket()) return std::nullopt;
  const std::string query =
      fmt::format("{}{}encoding-type=url&list-type=2&prefix={}",
                  token.empty() ? "" : fmt::format("continuation-token={}&", escaped(token)),
                  recursive ? "" : "delimiter=%2F&", escaped(prefix));
  Page page;
  const Reply reply = MT_TRY(persist("", query, [&](const Request& request) -> Result<Reply> {
    Reply answer = MT_TRY(http_.send(request));
    answered_ = true;
    if (answer.ok()) page = MT_TRY(page_of(answer, prefix, token));
    return answer;
  }));
  if (reply.ok()) return page;
  if (reply.status == 403 && token.empty()) return std::nullopt;
  return fail(Code::invalid, "the server answered {} to its listing", reply.status);
}

}  // namespace microtome::formats::remote
