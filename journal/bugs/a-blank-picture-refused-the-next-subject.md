# A blank picture refused the next subject

**Found by** a model as tester, while it checked the fix for [pictures that lose both ends](pictures-that-lost-both-ends-became-a-second-scan.md). A folder was used again for another subject's fewer pictures, under other file names. Each stack had one black picture. In 2 of 12 tries `import` said that the second lacked slices of the first, and advised `ingest --replace`. No release has this fault.

**Cause.** A scan remembers two pictures that it has only once, and a single blank one can be among them. One shared picture counted as proof.

**Fix.** Pictures of which one is all black or white must have both remembered pictures.

**Test.** `test_the_next_subject_at_a_path_is_stored_though_both_have_a_blank_picture`, which failed without the fix.

**Cost.** An excerpt with a blank picture and only one of the two becomes a second scan, with a note. Any other picture that subjects share, such as a title, can still cause the refusal. Asking for both always would have missed three in four excerpts of half a stack, and not one in four.
