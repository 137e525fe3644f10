# Beside TensorStore, and under random faults

## Peers

One viewer cuts 2048 × 2048 oblique slices of a 2048³ phantom, 15 a second. The peer is TensorStore 0.1.65, reading
64³ Zarr chunks with Blosc LZ4 from nginx on loopback, with a 2 GB cache. It only fetches, and would still have to
interpolate. Microtome has four nodes and 2 GB of cache in all, and delivers finished slices. CPU counts both ends.

| Motion | CPU a slice: TensorStore | Microtome | MB a slice: TensorStore | Microtome | Median wait: TensorStore | Microtome |
|---|---|---|---|---|---|---|
| Scrub, 2.5 voxels a slice | 37 ms | 34 ms | 12.1 | 3.5 | 20 ms | 8 ms |
| Rotate, 0.5° a slice | 73 ms | 44 ms | 23.9 | 3.6 | 38 ms | 8 ms |
| Jump | 884 ms | 147 ms | 383 | 3.5 | 391 ms | 32 ms |

These are from one run of commit cec1f4b, on a 32-vCPU AMD EPYC (Zen 5) guest with light other work, and all files in RAM. A chunk client's
costs fall with the speed of a scrub and Microtome's bytes do not, so below about 0.7 voxels a slice it moves fewer
bytes (an extrapolation).

    for step in prepare tensorstore microtome; do benchmarks/peers/tensorstore_zarr.py $step --work /dev/shm/peer; done

## Random faults

One run, on a heavily loaded 32-core AMD EPYC guest, broke no promise. `chaos` has too little calm to test `isolated`.

| Options | Exact slices | `unavailable` | Checks of `repaired` | Checks of `reachable` |
|---|---|---|---|---|
| `--seed 4 --faults 70 --cuts --disk-faults --viewers 3 --cache-mb 4` | 22,495 | 1,031 | 60 | 24 |
