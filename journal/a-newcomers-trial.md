# A newcomer's trial

## The problem

The docs had been compressed until only their authors could read them, and were then rewritten. Only a first reader can show whether that worked.

## The method

The reader was a model that had seen nothing of Tamp. It was one reader and one trial, and a person may stop at other places.
At 70c1d206 it had the README, the docs and the guides beside the code, and not the journal. It wrote its answers down, and then compared them with the code.

## What happened

| Task | Result |
| --- | --- |
| Explain when a file is deleted, and why that is safe | Right, with two gaps. It knew nothing of reprieves. And it could not find why orphans wait until every shard is up: the users' page said so, and the collector's guide left that rule out. |
| Say where a command that changes a table goes, and when it needs a level | It had the ten steps and the rule, but its command would have been wrong. The steps left out `gate`, so the command would have passed while its shard may not serve. They did not say where a table's new field goes, or which level is open. |
| Follow the README | Its commands worked on other ports, with the Python packages already installed. |
| Restore after every disk is lost | It worked at the first try, in 32 s. The one commit from just before the kill was lost, as the plan said, and its replay was taken. The page gave no command that starts a node, so the reader used `--help`. |
| Get one table from a backup | It worked, both under a new name and under the table's own. |

## What stopped the reader

- **`tamp init` is a trap.** Empty nodes and `tamp status` both suggest it. A later try showed that it accepts the old store without a word, and that `tamp recover` then finds nothing wrong. Nothing is lost: a restore on empty folders asks which cluster is meant, and brought the rows back. The page now warns of this, and the messages are unchanged.
- **`--backup latest` was not the newest backup in the list.** It passes over a recovery's own backup. Only the developers' guide said so.
- **A table's version went from 4 to 983,799,803,137** after the restore. Only the page of single steps said that it would.
- **One worked case was wrong.** It had a restore of a backup bring back an old template. Going back keeps the newest settings, so only a lost change can do that.
- **Words came before their meaning:** reprieve, heir, tag, block and epoch. *Follower* and *pack* each have two meanings.
- **The diagram of a deletion** drew its failures with the same arrows as its steps, and its file `a` read as the article.
- **Table cells had grown into paragraphs,** worst of all in rebuilding a file, where one cell held six rules.

## What changed

Each of these is mended in the page where it was met. [Recovery](../docs/recovery.md#practise) now has the trial's restore, on a throwaway cluster.
No second reader has tried the new text.
