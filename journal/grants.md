# Several grants, groups, and a role that only adds

A token had one role and one prefix. A person in two projects needed two tokens, a change of a team's rights meant new tokens for all of it, and a
scanner's token could delete. Most of this was written for a6e62e4a, on an older main. This entry has its reasons, and what the port had to change.

## Where rights are decided

Handlers ask `may_touch(name)`, which knew nothing of the method. With `read:a-` and `ingest:b-`, the highest role would pass `scan.remove`, and the first prefix would then pass `a-1`.

| Option | Why not, or why |
|---|---|
| Give `may_touch` the role at every call site | The role is then stated twice, and a handler that names too low a role fails open |
| Have clients hold a token for each grant | Every client and the viewer would have to choose, and merge listings |
| The dispatcher records the method's need in the principal, which also keeps its highest role (a6e62e4a) | Code that tests the role compiles, and is wrong. Main had gained such a test, by which an admin of one prefix would have seen former names under another |
| **The same, with no `role` or `prefix` in the principal** | Chosen. The compiler found every place that assumed one of each |

`add` is not on the ladder of roles. It has a list of methods in `wire/rights.cpp`, as links do, so a new method is closed to it.

## What would have merged cleanly and been wrong

| Clash | Now |
|---|---|
| The list for `add` lacked `ingest.widen`, `scan.state` and the edits by which `import` notes where files went | They are listed. An edit by `add` may only set `import_` tags on its own scan, and its ticket has no drafts' nonces, with which it could end another's draft |
| The list for links lacked `version.lacks` | Listed, so long reads by a link still notice a loss |
| a6e62e4a searched each prefix as a listing of its own. That misses a scan which is renamed from a later prefix to an earlier one | One pass covers all prefixes, and follows renames among them |
| A backup prunes a renamed scan's copy if it saw every name | Only `read` or more on all names counts, and never through a group, which may have been narrower during the listing |
| The check that a scan still has its name ran for tokens with a prefix | It runs unless a grant that reads has none. `read:a-` with a plain `add` is limited |

## Whose scan it is

`import` replaces a series as it grows, and lists scans to see what is stored. So `add` may list and replace its own scans. The owner is the token's name and not its id, since tokens are renewed.
It is an attribute, which needs no new record format, survives backups and can be searched. Deleted versions count too: otherwise a scanner could take a name whose scan someone may want back.
Letting `add` list everything under its prefix would spare a duplicate when two tokens import one series, but would show a stolen scanner's token every patient's attributes.

## Groups

In a6e62e4a a group was only the identity provider's, and its grants were copied into a session. Copying them into a token of 90 days would make a group a mere shorthand.
So a token names its groups, and the token book holds their grants, where the later value wins. The book already reaches every node without the catalog, and a node that may have missed news already refuses tokens.
A tile stream kept the principal that it began with, so it now follows the connection's. A link carries no group, so a node looks up the token that made it.

## Upgrades

A new token has `grants` and no `role` claim, so a node of 0.7.2 refuses it. That node would also drop the new fields from its book, so none is made below format level 2.
A token that the old form can describe keeps that form. A gateway shares version polls between tokens with equal `prefix` claims, so that claim holds a hash of the rights.

## Left out

a6e62e4a also withheld `patient` attributes from tokens without a grant `identity`. That changes what a plain `read` token sees, and a nightly backup with one would fail. It belongs with DICOMweb, which needs it.

## The test

`tests/system/test_rights.py` takes the list of calls from a running node, and that of routes from `openapi.json`, which a unit test compares with the gateway's table.
To try `catalog.reset` with an admin's token and not reset anything, it asks for a revision that no node has. That is checked after the role and before the handler.
