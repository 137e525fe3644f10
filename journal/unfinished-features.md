# Two features that were begun and left out

Half a feature would give users stored formats and rights that later releases must honour. So these two are kept only in the history.

| Feature | Commit | What is there | What is missing |
|---|---|---|---|
| Time points and channels in one scan | 6a0c862c | The design, in that commit's journal, and code to number, place, ingest and read frames. It compiles, and was never run | Tests, the viewer, and scans side by side |
| Several grants for a token, a grant for identity, and the role `add` | 06a5e98c | The design, in that commit's journal, the code and system tests | An independent check of every route, sign-on, the audit trail, changing keys and DICOMweb |

Both assume a format level of 2, which no release has.
