// A trial's harness: each piece is cut by one variant at random, and a live node reports the mean of each.
#pragma once
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <random>
#include <vector>
namespace microtome::geometry {
inline int variant = 0;  // The trial's nodes have one thread.
struct Trial {
  static double now() { timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e9 + t.tv_nsec; }
  Trial() {
    static std::vector<int> all = [] { std::vector<int> v; const char* e = getenv("VARIANTS"); char* s = strdup(e ? e : "0");
      for (char* p = strtok(s, ","); p; p = strtok(nullptr, ",")) v.push_back(strtol(p, nullptr, 0)); return v; }();
    static std::mt19937 random(std::random_device{}());
    static const long spell_ms = getenv("SPELL") ? atol(getenv("SPELL")) : 0;  // If set, all nodes keep a variant so long.
    timespec t; clock_gettime(CLOCK_MONOTONIC, &t);
    variant = all[(spell_ms ? (t.tv_sec * 1000 + t.tv_nsec / 1000000) / spell_ms : random()) % all.size()];
    start = now();
  }
  void end(unsigned pixels, std::size_t bytes) const {
    const double ns = now() - start;
    static FILE* out = getenv("TRIAL") ? fopen(getenv("TRIAL"), "a") : nullptr;
    static std::string text;
    if (!out) return;
    text += std::to_string(variant) + " " + std::to_string(pixels) + " " + std::to_string(long(ns)) + " " + std::to_string(bytes) + "\n";
    if (text.size() > 3000) { fputs(text.c_str(), out); fflush(out); text.clear(); }
  }
  double start;
};
}
