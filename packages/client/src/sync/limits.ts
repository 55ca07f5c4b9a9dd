/** The times and sizes by which a client talks to a node. Bundlers inline them only while this file has just literals. */

// Dialing, and finding a node dead (link.ts, nodes.ts, spare.ts)

export const DIAL_MS = 12_000;
// A dial may be waiting for a dead machine, or for its turn in a crowd, and the client cannot tell which. So it is not
// given up, which would lose its turn, but a spare races it after this long.
export const SLOW_DIAL_MS = 3000;
// A user who opens the app waits only this long. On a slow network the first dial still wins.
export const SLOW_FIRST_DIAL_MS = 500;
// In a race, another spare follows this long after one that fails.
export const SPARE_RETRY_MS = 400;
export const DEFAULT_BEAT_MS = 3000;
export const LONGEST_BEAT_MS = 3_600_000;
export const FIRST_BACKOFF_MS = 100;
export const MAX_BACKOFF_MS = 5000;
// A dial that is refused has cost no node anything, and a balancer refuses some until it has noticed that a node is dead.
// So it counts as this much of a failure, each of which doubles the back-off.
export const REFUSED_DIAL = 0.25;
// A socket that has worked for this long starts the back-off anew.
export const PROVEN_MS = 1000;
// So many dials pass over a silent host. It may be the only one that works, if the client's network was at fault.
export const SHUNNED_DIALS = 4;
// After a pause of this thread, the timer comes before the frames that are waiting. They get this long.
export const LAST_CALL_MS = 50;

// Frames in parts, and a hello in the upgrade request (wire.ts)

// The node is told this often, at most, that parts keep coming.
export const GOT_MS = 2000;
export const MAX_FRAME_BYTES = 1_073_741_824; // 1 GiB
export const MAX_EARLY_HELLO_BYTES = 32_768;
// Proxies commonly refuse a header of 8 KB.
export const MAX_OFFER_LENGTH = 7500;

// Messages in parts (uplink.ts)

// A message of over so many characters goes in parts of so many bytes.
export const WHOLE_LENGTH = 16_384;
export const PART_BYTES = 8192;
// So many parts may be unanswered at first. That rises while they wait in the link for less than QUEUED_MS, and else falls.
export const FIRST_WINDOW = 4;
export const QUEUED_MS = 250;
// A part may be unanswered for so many times as long as a node may be silent.
export const DEAF_PATIENCES = 2;

// Falling back to HTTP (fallback.ts, tunnel.ts, path.ts, neighbours.ts)

// A client that has had a socket suspects its network only after so long without one. That is longer than a crowd lasts.
export const SOCKETLESS_MS = 15_000;
// So many trial sockets must fail, each between two requests that a calm node has answered. Each gets at least TRIAL_MS.
export const TRIALS = 2;
export const TRIAL_MS = 2000;
// A client examines its network again after a pause that doubles: up to the second without a tunnel, and the third with one.
export const FIRST_TRIAL_GAP_MS = 4000;
export const LONGEST_PROBE_GAP_MS = 16_000;
export const LONGEST_TRIAL_GAP_MS = 300_000;
// If sockets opened and then failed, a return to one may cost a gap, so the first waits this long.
export const DISTRUST_MS = 60_000;
// One look at the network asks so many addresses at most, or a crowd would be asked by each client at each of its nodes.
export const PROBED_ADDRESSES = 3;
// A node answers each request within 20 s.
export const REQUEST_MS = 30_000;
// A tunnel is given up after so many requests in a row have failed.
export const FAILED_REQUESTS = 4;
// A response is known to stream once its first byte has come so long before its second.
export const STREAMING_GAP_MS = 200;
// A request that is to stream is given up if its first byte takes this much longer than the tunnel took to open.
export const BUFFERED_MS = 700;
// A proxy shows the node nothing of a request until it has all of it. So each is sized to take about SEND_MS.
export const FIRST_SENT_BYTES = 4096;
export const MOST_SENT_BYTES = 131_072;
export const SEND_MS = 1000;
export const MOST_RECEIVED_BYTES = 262_144;
// Bodies that keep failing are halved, down to this. They grow again after so many times as long as a failure took.
export const LEAST_BODY_BYTES = 512;
export const RETRY_COST = 50;
// A body that is longer than any before gets so many times SEND_MS, since a firewall may just hold it.
export const UNTRIED_SENDS = 3;
// So many of a browser's tunnels may each keep a connection. More take turns, and wait for SHARED_WAIT_MS in all.
export const MOST_WAITING_TUNNELS = 4;
export const SHARED_WAIT_MS = 1500;

// Tokens (token.ts)

// A token that looks expired may only show that this device's clock is wrong. The node is the judge of that.
export const EXPIRED_GAP_MS = 30_000;
export const LONGEST_TIMER_MS = 0x7fff_ffff;
export const TOKEN_PATIENCE_MS = 30_000;

// Patches (session.ts)

// A browser cannot stop reading a socket, so past this backlog for storage the session hangs up.
export const MAX_UNSTORED_BYTES = 67_108_864; // 64 MiB
// A patch of over so many bytes, and so many times the replica's, is stored and shown as all the rows anew.
export const DWARFING_BYTES = 262_144;
export const DWARFING_FACTOR = 8;
// Each commit makes every tab replay all pending writes, and a node may send a patch for each write. So while a long queue
// drains, a patch that settles a write waits for others: a millisecond for each write in the queue, or until the node has
// settled all that it was sent. The longest wait leaves half of the second in which a commit is to be shown.
export const LONG_QUEUE = 64;
export const LONGEST_GATHER_MS = 500;
// The ledger takes no write while it has 64 KiB of outcomes that are not acknowledged, so a patch with half of that does not wait.
export const MAX_GATHERED_LENGTH = 32_768;
// A leader that wakes may read that it was replaced before it learns that another tab leads, and may even replace that
// one. So the first time, a session only waits. It stops if that happens again soon, as it does between two copies.
export const REPLACED_WAIT_MS = 1000;
export const REPLACED_AGAIN_MS = 60_000;

// Describing the replica (rows.ts)

// With this many more moved keys than rows, sending the content is shorter.
export const TRACKING_SLACK = 256;
// The content grows by a third in base64, and shares a hello of 16 MiB with its queries.
export const MAX_CONTENT_BYTES = 8_388_608; // 8 MiB
/** A hello describes at most so many bundles of the rows that came ahead of their patch. */
export const MAX_AHEAD = 1_000_000;

// Queries (queries.ts)

/** Leaves room in a message of 1 MiB for its type and its numbers. */
export const MAX_BODY_BYTES = 1_048_320; // 1 MiB, less 256 bytes
// A node closes a socket that has more queries without an answer, or whose hello has over 16 MiB with its replica.
export const MAX_UNANSWERED = 3000;
export const MAX_HELLO_BYTES = 8_388_608; // 8 MiB
// Each reload without a network adds to the inherited queries, and they count against the node's budget.
export const MAX_INHERITED = 256;
// A refused query is tried again after a random delay that doubles each time. The delay does not start
// anew when the query completes, so one that the node keeps evicting cannot make a tight loop.
export const FIRST_QUERY_RETRY_MS = 250;
export const MAX_QUERY_RETRY_MS = 10_000;
// A node must run a query to find it over its budget, so the delay is then so many times as long.
export const OVER_BUDGET_FACTOR = 3;
// That factor counts again for each query that waits already, or the retries would use up the user's share of the node.
export const MAX_OVER_BUDGET_FACTOR = 60;
// Each query that is already waiting adds this, so that a client retries about ten a second at most.
export const RETRY_SPACING_MS = 100;

// Writes (outbox.ts)

/** It has room for 1 MiB of bytes, in hexadecimal. */
export const MAX_WRITE_MESSAGE_BYTES = 2_162_688; // 2 MiB and 64 KiB
export const MAX_WRITE_BYTES = 2_162_432; // that, less 256 bytes for its type and its numbers
export const MAX_IN_FLIGHT = 256;
/** The temporary ids of so many settled writes can still be used. While writes are pending, those of `OUTCOMES_KEPT` can. */
export const BLOCKS_KEPT = 500;

// The stored log (compaction.ts)

// The log is slow when reading it would take about half as long as reading the rows.
export const LOG_ENTRY_COST = 1000;
export const LEAST_LOG_COST = 262_144;
// A replica of over so many bytes has a preview. A smaller one is read in a few milliseconds.
export const PREVIEWED_BYTES = 1_048_576;
// To store the preview with each patch would cost a sixth of that patch's time.
export const PREVIEW_GAP_MS = 1000;
/** A row that leaves the replica may have been revoked. It leaves the log within this time, or when a session next starts. */
export const RESIDUE_MS = 3_600_000;

/** All of an app's clients may be refused at once, and its token endpoint is not sized as the nodes are. */
export const REFUSALS_PER_TOKEN = 4;
