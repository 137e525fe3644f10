# Only a command creates a catalog

## The problem

Blank replacements of the first machines are, byte for byte, a new cluster. Up to 0.4.1 nodes created a catalog unasked in four
cases: a first start, a lost quorum, another node's nomination and a rewound log. A file called `unfounded` then decided whether the
empty catalog might open. Each fix of a wrong guess added a case: dates in that file, provisional ids, stand-in hubs, resets that a
lone node hid from the others. Three known issues remained in which a cluster denied its scans and repeated version numbers. No
simulator ran this code.

## Options

| Option | Judgement |
|---|---|
| More guesses | Whatever founds a new cluster from some bytes also founds the replacement from the same bytes |
| A command for the first founding, and automatic founding after a loss | It keeps nominations and stand-ins, which existed only to agree on who founds |
| A command with an admin token | Blank nodes cannot know that the token was revoked |
| **One command for both, with a node's key** | Chosen. The operator picks the node, so nodes need not agree on one |

`catalog found --dir` changes nothing beside a working catalog, so a set-up script may always run it. `catalog reset` stays, since replacing
voters that are only silent is a different decision. It still takes an admin token, but only from two nodes that remember the cluster.

**The cost.** Set-up has one more step, and the loss of most voters' folders now needs an operator. That includes two restored voters
that serve until the third returns and shows them to be old. The change added 843 lines of source and removed 667, where the review
had expected a gain of 400. The pure functions and the messages that name the command took the room.
A first `up` of six nodes on two busy cores takes 1.84 s, the median of five, both before and after.

## Decisions within it

- **Which of two catalogs stays.** The earlier used to win, which was harmless while a dead winner was replaced unasked. Now a node that
  returned with a dead catalog's view would undo the operator's command. So a catalog of a remembered cluster outranks all earlier ones. One that is
  declared new ranks below them all, so a mistaken founding never displaces a working catalog.
- **The node listens for 3 s after its start.** Otherwise a script that replaces the first machines and founds at once declares a new cluster before any other node has called.
- **Early folders of 0.2.0 beside blank disks** looked like the upgrade of an empty cluster. They differ in the disks' labels, so the store now says
  whether it has just labelled a disk. A node that is killed between labelling its disks and saving its roster still forgets the doubt.
- **`up` declares a cluster new** if no node knows a catalog or remembers a cluster, and no absent node has ever run. "No node has run" would strand an `up` that was interrupted.

## The simulation

`decisions.h` has the rules as functions of state, cards and time. `simulation_test.cpp` runs them with the real `Steward` on a model of
Raft, through stops, lost and restored folders, splits and commands. Meetings are atomic in it, and no node is forgotten or moves. System tests cover those.
20,000 schedules pass, in 236 s. Seven faults were planted:

| Fault | Caught by |
|---|---|
| Found beside a working catalog | `FoundSparesAWorkingCatalog` |
| Heed only the node's own memory | `NoRememberedClusterIsDeclaredNew` |
| Keep a seat in a displaced catalog | `OneCommandMendsAnyLoss` |
| Do not listen first | At first nothing, since no schedule gave a command right after a start. Now `NoRememberedClusterIsDeclaredNew` |
| Take silent voters for lost | At first nothing. Now `FoundWaitsForSilentVoters` |
| Ignore a rewound log | At first nothing, since 8 schedules in 20,000 reach one. Now `StatusNamesTheCommand` |
| A waiting member samples no other node | Nothing. In a site of seven the others call it |

## What went wrong

- Four schedules in 20,000 ended with two members that keep their seats and elect no leader, and `status` named no command. We guessed that this
  takes a restored folder, and an invariant for that guess failed at once. The likely cause is a removal that was committed and not yet
  published when another voter was lost. `found` cannot tell it from a cut, so `status` now names `catalog reset`.
- That advice first depended on the count of running voters. Members without a leader still count as running, so it now follows the catalog's state.
- After two voters had moved, only the third knew both new addresses, and `found` on a moved one waited for ever. Cards now say which voters are gone.

## What it does not end

- An operator can still found blank first machines while all others are off. [Both histories are kept](bugs/21-blank-seeds-found-a-new-cluster.md).
- [Both sides of a forced split](bugs/one-id-on-both-sides-of-a-split.md) can give one id, since that reset already was a command.
- Two forgotten and stopped voters still close the catalog. That is now an ordinary loss of most voters, for which `status` names `catalog found`.
