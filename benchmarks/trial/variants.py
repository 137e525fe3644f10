"""variants.py OUT [NAME...]: builds each variant of the cut as a shared library. Nodes started with
MT_VARIANTS=OUT give each ask to one at random, and write the times to OUT/times-PID. `variants.py OUT show` sums them."""
import collections, glob, os, shutil, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
out = sys.argv[1]
if sys.argv[2:] == ["show"]:
    ns, tiles = collections.Counter(), collections.Counter()
    for f in glob.glob(out + "/times-*"):
        for name, t, n in map(str.split, open(f)):
            ns[name] += int(t); tiles[name] += int(n)
        os.remove(f)
    sys.exit(print("cut ms: " + ", ".join(f"{k} {ns[k] / tiles[k] * 7850e-6:.2f}" for k in sorted(ns))))
exec(open(os.path.dirname(__file__) + "/list.py").read())
BEST = "HWY_AVX3_DL" if "avx512_vbmi2" in open("/proc/cpuinfo").read() and not os.environ.get("AVX2") else "HWY_AVX2"
ONLY_WORDS = [f"{k}<{t}>" for k in ("linear", "nearest") for t in ("float32", "rgb8", "uint16")] + ["linear<uint32>", "linear<float32, true>", "linear<int16, true>", "linear<uint16, true>"]
def build(name):
    d = f"{out}/{name}.d"
    keep = "HWY_AVX2" if name.endswith("@2") else BEST
    shutil.copytree(os.environ["OLD"] if name.startswith("old") else "src/geometry", d + "/geometry", dirs_exist_ok=True)
    for f, a, b in V[name.split("@")[0]] + [("sample.cpp", a, "linear<uint16>") for a in ONLY_WORDS] + [("targets.h", "(HWY_SSSE3 |", f"(((HWY_SSE4 | HWY_AVX2 | HWY_AVX3 | HWY_AVX3_DL) & ~{keep}) | HWY_SSSE3 |")]:
        s = open(f"{d}/geometry/{f}").read(); assert a in s, (name, a)
        open(f"{d}/geometry/{f}", "w").write(s.replace(a, b))
    files = " ".join(f"{d}/geometry/{f}" for f in {"cut.cpp", "sheet.cpp", "sample.cpp", "footprint.cpp", "words.cpp", "spans.cpp", "tile.cpp"} | {f for f, _, _ in V[name.split("@")[0]] if f.endswith("cpp")})
    subprocess.run(f"clang++-19 -DFMT_SHARED -DHWY_SHARED_DEFINE -I{d} -Iinclude -Isrc -O3 -DNDEBUG -fPIC -fno-semantic-interposition -ffp-contract=off -fno-tree-slp-vectorize -std=c++2b -shared -fuse-ld=lld -Wl,-Bsymbolic {files} {os.path.dirname(__file__)}/entry.cc build/src/geometry/libmt_geometry.a build/src/base/libmt_base.a -lhwy -lfmt -lspdlog -o {out}/{name}.so", shell=True, check=True)
list(ThreadPoolExecutor(32).map(build, sys.argv[2:] or V))
