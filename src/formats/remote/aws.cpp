#include "formats/remote/aws.h"

#include "base/files.h"
#include "base/json.h"
#include "formats/text.h"
#include "formats/witness.h"

namespace microtome::formats::remote {
namespace {

using Profile = std::map<std::string, std::string>;

// A machine's next keys are on offer at least five minutes before its last ones expire.
constexpr Duration kKeysKept = 2min;
constexpr std::string_view kHashOfNothing =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

bool is_on(const char* name) {
  const std::string value = lower(variable({name}));
  return value == "1" || value == "true" || value == "yes";
}

bool is_host_label(std::string_view name) {
  return !name.empty() && name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == name.npos;
}

// Adds a section's settings, and returns whether the file has it.
Result<bool> read_section(const std::string& file, std::string_view section, Profile& profile) {
  const Result<std::string> text = read_file(file);
  if (!text && means_absent(text.error().os_error)) return false;
  if (!text) return fail(Code::invalid, "{}", text.error().message);
  bool found = false;
  bool inside = false;
  for (const std::string_view line : split(*text, "\r\n")) {
    if (line.starts_with('[')) inside = split(line.substr(0, line.find(']')), "[ \t") == split(section);
    found |= inside;
    // An indented line belongs to the setting above it.
    if (const std::size_t equals = line.find('=');
        inside && equals != line.npos && !kBlanks.contains(line[0]))
      profile[lower(trim(line.substr(0, equals)))] = trim(line.substr(equals + 1));
  }
  return found;
}

Result<Profile> read_profile(const std::string& chosen) {
  const auto file = [](const char* name, const char* usual) {
    const std::string named = variable({name});
    return named.empty() ? fmt::format("{}/.aws/{}", variable({"HOME"}), usual) : named;
  };
  const std::string name = chosen.empty() ? "default" : chosen;
  Profile profile;
  const bool configured = MT_TRY(
      read_section(file("AWS_CONFIG_FILE", "config"), name == "default" ? name : "profile " + name, profile));
  const bool has_keys =
      MT_TRY(read_section(file("AWS_SHARED_CREDENTIALS_FILE", "credentials"), name, profile));
  if (!chosen.empty() && !configured && !has_keys)
    return fail(Code::invalid, "AWS_PROFILE is {}, which the AWS files do not have", dump(name));
  return profile;
}

// By version 2 of EC2's instance metadata service.
Result<Keys> machine_keys(Http& http, const std::string& endpoint) {
  Request request{.method = "PUT",
                  .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60", "Content-Length: 0"},
                  .is_local = true};
  const auto ask = [&](const std::string& path) -> Result<std::string> {
    request.url = fmt::format("{}/latest/{}", trim(endpoint, "/"), path);
    const Result<Reply> reply = http.send(request);
    if (reply && reply->ok()) return std::string(trim(text_of(reply->body.view())));
    return fail(reply ? Code::unavailable : reply.error().code, "the machine's credentials cannot be had: {}",
                reply ? fmt::format("HTTP status {}", reply->status) : reply.error().message);
  };
  request.headers = {"X-aws-ec2-metadata-token: " + MT_TRY(ask("api/token"))};
  request.method = "GET";
  const std::string roles = "meta-data/iam/security-credentials/";
  const std::string role = MT_TRY(ask(roles));
  const Json answer = parse_json(MT_TRY(ask(roles + escaped(role)))).value_or(Json());
  const auto field = [&](const char* name) {
    return answer.contains(name) ? decode<std::string>(answer[name]).value_or("") : "";
  };
  if (field("AccessKeyId").empty()) return fail(Code::invalid, "the machine's credentials are not valid");
  return Keys{field("AccessKeyId"), field("SecretAccessKey"), field("Token")};
}

}  // namespace

Result<> Aws::load() {
  Profile profile = MT_TRY(read_profile(variable({"AWS_PROFILE"})));
  const auto setting = [&](std::initializer_list<const char*> names, const char* key) {
    const std::string value = variable(names);
    return value.empty() ? profile[key] : value;
  };
  endpoint_ = trim(setting({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "endpoint_url"), "/");
  if (!endpoint_.empty() && !endpoint_.starts_with("http://") && !endpoint_.starts_with("https://"))
    return fail(Code::invalid, "AWS_ENDPOINT_URL must start with https:// or http://");
  region_ = setting({"AWS_REGION", "AWS_DEFAULT_REGION"}, "region");
  if (region_.empty()) region_ = "us-east-1";
  if (!is_host_label(region_)) return fail(Code::invalid, "{} is not an AWS region", dump(region_));
  if (is_on("AWS_NO_SIGN_REQUEST")) return {};

  keys_ = {variable({"AWS_ACCESS_KEY_ID"}), variable({"AWS_SECRET_ACCESS_KEY"}),
           variable({"AWS_SESSION_TOKEN"})};
  if (keys_.id.empty()) {
    for (const char* key : {"role_arn", "sso_session", "sso_start_url", "credential_process"}) {
      if (!profile.contains(key)) continue;
      return fail(Code::invalid,
                  "the AWS profile has {}, which is not read: set the variables that `aws configure "
                  "export-credentials --format env` prints, or for a public bucket AWS_NO_SIGN_REQUEST=1",
                  key);
    }
    keys_ = {profile["aws_access_key_id"], profile["aws_secret_access_key"], profile["aws_session_token"]};
  }
  if (keys_.id.empty() != keys_.secret.empty())
    return fail(Code::invalid, "an AWS access key needs both its id and its secret");
  if (keys_.id.empty() && is_on("MICROTOME_MACHINE_CREDENTIALS") && !is_on("AWS_EC2_METADATA_DISABLED")) {
    metadata_endpoint_ = variable({"AWS_EC2_METADATA_SERVICE_ENDPOINT"});
    if (metadata_endpoint_.empty()) metadata_endpoint_ = "http://169.254.169.254";
  }
  return {};
}

Result<Request> Aws::request(Http& http, std::string_view bucket, std::string_view key,
                             std::string_view query) {
  const std::scoped_lock lock(mutex_);
  if (!metadata_endpoint_.empty() && (keys_.id.empty() || Clock::now() > asked_at_ + kKeysKept)) {
    keys_ = MT_TRY(machine_keys(http, metadata_endpoint_));
    asked_at_ = Clock::now();
  }
  // AWS's certificates do not cover a bucket with a dot in its name, so that one goes in the path.
  const std::string host =
      fmt::format("s3.{}.amazonaws.com{}", region_, region_.starts_with("cn-") ? ".cn" : "");
  const std::string base = !endpoint_.empty()      ? fmt::format("{}/{}", endpoint_, escaped(bucket))
                           : is_host_label(bucket) ? fmt::format("https://{}.{}", bucket, host)
                                                   : fmt::format("https://{}/{}", host, escaped(bucket));
  // Before 8.3, curl signs the path and the query as they are, so they must be canonical already.
  Request request{.url = fmt::format("{}/{}{}{}", base, escaped(key, "/"), query.empty() ? "" : "?", query),
                  .user = keys_.id,
                  .password = keys_.secret,
                  .signing_region = region_};
  if (!keys_.id.empty()) request.headers.push_back(fmt::format("x-amz-content-sha256: {}", kHashOfNothing));
  if (!keys_.token.empty()) request.headers.push_back("x-amz-security-token: " + keys_.token);
  return request;
}

bool Aws::follow(const Request& request, const Reply& reply) {
  const std::string region = reply.header("x-amz-bucket-region");
  if (reply.status < 300 || reply.status > 400 || !is_host_label(region) || region == request.signing_region)
    return false;
  const std::scoped_lock lock(mutex_);
  region_ = region;
  return true;
}

}  // namespace microtome::formats::remote
