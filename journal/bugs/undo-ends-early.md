# Many attributes ended undo at 15 versions

**Found by** a model as tester. With 7.5 KiB of tags, only 15 of 24 replaced versions could be brought back.

**Cause.** A commit record kept at most 128 KiB of deleted descriptions.

**Fix.** The limit is 320 KiB, which holds 30 with the most attributes, and the manual states it. It cannot simply go, since an
entry is written twice in a transaction of at most 1 MiB.

**Test.** `Tags.AtTheirLimitShortenNoUndo`.

**Cost.** A rebuild uses smaller batches. Very wide layouts with the most attributes can still reach the limit.

**Later.** That limit still ended undo early: at 21 versions for attributes that JSON must escape, and at 5 for very long doubts. It is now
560 KiB, which is the most that etcd's 1.5 MiB allows. Past it, the longest doubts are dropped before any version is. The same test now
uses quotation marks, and `Undo.OfTheLargestDescriptionsStaysWithinTheCatalogsLimits` keeps all its versions. Only over 18 KiB of
attributes, source and layout in each of 30 versions still reaches the limit.

**Later still.** Such versions expired without a word. Now long sources are dropped like doubts. If that is not enough, the change that would
add a description is refused, and the message says what to do. A removal or an `undelete` adds none, so neither is refused, and nor is a tag
that makes the deleted versions no longer. Only a merge of two histories, or a rename that races with other changes, still ends a version for
its size, and the node logs that. Compression would have needed a new format.

`Undo.OutlastsLongSources` is the former expected failure, and `Undo.IsNeverEndedForTheSizeOfADescription` shows the refusal. Both fail under the former rule. The cost is that
an ingest is refused only at its commit. It takes over 18 KiB of escaped attributes, unit and layout in each of 30 versions.
