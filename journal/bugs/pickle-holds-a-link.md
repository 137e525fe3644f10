# A saved pickle let anyone read the scan

**Found by** a model as tester. By the manual, a plain pickle of a gateway's scan held a link that worked for a day. Pickles end up in checkpoints and shared folders.

**Cause.** The link was there so that a pickle would work anywhere without the caller's token.

**Fix.** A plain pickle holds no token. Where it is loaded, it uses that of the client which made it if that is in the same process, and otherwise `MICROTOME_TOKEN`. `multiprocessing` still passes the token to the caller's own workers. The code that made and reused links for pickles is gone.

**Test.** `test_a_saved_pickle_works_only_with_its_readers_own_token`. It fails on 0.6.0.

**Cost.** Workers that get their tasks by plain pickles, as those of Dask and joblib do, need `MICROTOME_TOKEN`.
