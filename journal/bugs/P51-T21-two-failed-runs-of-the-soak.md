# P51 and T21. Two runs of the soak that failed, and are not mended

**Found by.** The soak.

T21 is [mended](T21-no-client-relied-on-its-record.md), and P51 is [narrowed](P51-heartbeats-withheld-for-a-moments-lateness.md). [The record of the soak](../0820-the-soak-on-the-present-core.md) has what was seen. Each test is that same run, and shows its bug only by chance.

**P51.** In `migrate-no-trigger` on Quaydesk, three clients heard nothing for 2 s and left their nodes. No answer was wrong. The cores were short, but the nodes also withheld four heartbeats, so the cause is not proved. The test is `lab/known/p51.sh`.

**T21.** `guests:wipe-records` on Quaydesk waits until a client has been asked for its content, and none was. By reading, that is the lab's fault: a TypeScript client puts its content in its hello
whenever that is shorter than its list of moved keys, and only six clients had lost their node. The run must make sure that some client relies on its record. The test is `lab/known/t21.sh`.
