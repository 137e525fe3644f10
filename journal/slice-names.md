# Ordering slices by their names

## The problem

Release 0.4.1 picked one number in the names, stacked by it, and added a doubt if anything else varied. Each wrong folder
that testers (which were models) found had added one more special case, until there were 550 lines of them. The next testers
still had folders stored mirrored, with two lasers end to end, without a renamed last slice, and from X-ray projections.
A doubt is one line in a log, and the scan is wrong for good.

`benchmarks/slice_names.py --rounds 50` generates 300 TIFF folders in six kinds. "Settled" is a refusal whose message names
an option that then gives the right scan.

| Kind, 50 of each | 0.4.1 | Now |
|---|---|---|
| Ordinary, in 16 instruments' styles | 50 right | 50 right |
| Negative positions | 6 right, 44 wrong | 6 right, 44 settled |
| Rounded positions | 50 refused | 50 right |
| Several volumes | 30 refused, 20 wrong | 50 settled |
| Channels or times of one plane | 2 refused, 48 wrong | 50 settled |
| A renamed end slice | 50 wrong | 50 settled |

The generator and the reader have one author, so this shows that the known kinds are closed, and no more.

## Options

| Option | Verdict |
|---|---|
| More special cases | Not built. Twelve commits of them had not converged, because the default for the unknown was to store |
| Refuse whenever two numbers vary, or a dash stands before one | Not built. It refuses `img-001`, and every FIB-SEM folder with a clock in its names |
| Compare neighbouring slices' pixels | Not built. It cannot see a mirror image, and costs a pass over the data |
| **Give each varying number a role, and refuse what has none** | Chosen. The default for the unknown is a refusal, and the word lists only decide what may pass without an option |

`src/formats/numbering/` does it in steps: group the names, give each number a role (`fields`, `stamps`), split volumes at
each repeating number that nothing explains, and order by the best count. An unclear dash is read both ways, and the folder
passes only if the two orders are equal. That one comparison replaced the rules on which of two numbers yields.

Joining a date and a clock into one number of seconds before anything else removed four rules about midnight and the minute's
end.

## What was given up

These were read by 0.4.1 and now need an option, since a wrong folder has the very same names:

- `depth-10um` onwards and `brain-1200` onwards, like `sec-199um` and `sec-199`.
- `z-11` to `z0` with a second number that rises. We had let that number vouch for the one file without a dash, and a stray
  with an exposure passed the same test.
- An ImageJ file with more than seven channels and no slices. That is tifffile's default for a stack, and also a real
  multiplexed image.

Two stacks appended to one file by tifffile stay refused without `--depth files`, as they may be two channels.

## Wrong guesses

- Tile numbers such as `_00_01` look like a clock. A list of separators did not tell them apart. What does is that a count
  leaves no value out, while minutes that pass the hour do. The property test then found a clock that ticks every 301 s,
  whose seconds do count by ones, so the minutes are tested too.
- A repeating number seemed to make sets only in blocks or in equal shares. Three tiles of a 2 x 2 grid, taken in turn, have
  neither. The property test found that, and any periodic number now makes sets.
- Splitting `-2.00` to `-2.23` at the point, as for `mouse1.001`, loses the sign. A number that may be negative is not split.
- `phase` was among the words for other views, until a comparison with 0.4.1 over 60 more namings showed that it refuses
  phase-contrast reconstructions.

A model that had not seen the code then tried it. It found slices with differing Exif orientations, `s011-1` joined at the wrong
end, an end slice that had lost its extension, and `import` storing each series of a folder that `ingest` refused. Those are
closed. It also asked that `slice-95` onwards need no option. That was declined, as positions from -95 down have those names.

## What names cannot show

`sec-24` to `sec-1` as positions have the names of `sec-1` to `sec-24` as a count, which must work. Projections in a folder
of their own, with no scanner's file and no word such as `proj`, have the names of slices. The manual gives the option for
the first.
