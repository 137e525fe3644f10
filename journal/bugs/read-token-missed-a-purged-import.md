# A read token's backup missed an import that was purged the same day

**Found by** a model as tester. After a restore, `import` stored the series again.

**Cause.** Former names can be patients', so only an admin may list them. Other tokens asked only about the names that the backup had.

**Fix.** Any reader gets the list with an alias for each name. An alias starts with the longest prefix of any token that the name starts with, so an importer with such a token finds it after a restore. The place in the list is encrypted, since it is a name.

**Test.** `test_a_read_tokens_backup_notes_an_import_that_was_purged_the_same_day`, which fails on 0.7.0, and `Names.ListFormerImportsInPagesThatShowNoName`.

**Cost.** One more listing in each backup. After a restore, `import` calls such a scan by its alias. An earlier node refuses the list, and the backup warns of that.
