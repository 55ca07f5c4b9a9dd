# The demo's traffic leaves visitors alone

The demo ran the benchmark's write scripts, which choose a project's latest issues. A visitor's own are the latest. In a trial, 5 of 10 were retitled or deleted within three minutes, so the engine seemed to lose data.

| option | |
|---|---|
| Skip the ids that devices make | It spares new issues, and not the old ones that a visitor edits. |
| Skip rows that have changed lately | The traffic's own rows have too, and the protection ends with time. |
| Give the traffic its own projects | The boards that a visitor opens would stand still. |
| **Have Postgres note who wrote** | Triggers note each issue that any other session writes, and refuse the traffic's whole write to it. |

The traffic's sessions have a setting of their own, so a write from `psql` counts as a visitor's too. The trigger runs under the row's lock, so the traffic cannot overwrite a commit that it has waited for.
The same trigger refuses writes as the demo's people, and to their memberships. With `--no-traffic` there are no triggers.

Postgres cannot know what a visitor is reading, or editing offline. So the traffic no longer deletes at all. It may still change an issue before the visitor's first edit arrives, and the demo's conditional update then offers the choice.
