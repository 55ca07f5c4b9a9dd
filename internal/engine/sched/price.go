package sched

import "time"

// The prices of all the work that a node does for its users. Work is counted, so that a simulation repeats exactly and
// a user is not billed for a pause of the process. Each price is about what the work takes on one core, with narrow rows.
const (
	// TaskPrice is for starting and finishing any task.
	TaskPrice = 2 * time.Microsecond
	// ReadPrice is for one unit of a view's work, which is to read one row of the copy.
	ReadPrice = 400 * time.Nanosecond
	// CompilePrice is for each byte that a query weighs when it is compiled.
	CompilePrice = 10 * time.Nanosecond
	// CheckPrice is for looking at one subscription or view of a group.
	CheckPrice = 30 * time.Nanosecond
	// FramePrice is for sending a patch, PatchRowPrice for each row that is compared to make it, and KiBPrice for each
	// 1,024 bytes in it.
	FramePrice    = 10 * time.Microsecond
	PatchRowPrice = 50 * time.Nanosecond
	KiBPrice      = 2 * time.Microsecond

	// What a client sends is read before there is a task, so the gateway charges these itself: ReceivePrice for each frame,
	// DecodePrice for each byte, OpenPrice for each query in it, TokenPrice for checking a token, and EnterPrice for a room.
	ReceivePrice = 20 * time.Microsecond
	DecodePrice  = 25 * time.Nanosecond
	OpenPrice    = 5 * time.Microsecond
	TokenPrice   = 200 * time.Microsecond
	EnterPrice   = 100 * time.Microsecond
)

// The rules of the queue.
const (
	// SliceTime is how much work a task does before others get their turn.
	SliceTime = 500 * time.Microsecond

	// A user's own share is one part in usersPerCore of a core. Work beyond that is done only when no other user has
	// any that is due sooner. The share must be small: if the shares of a few hundred attackers add up to all the idle
	// cores, they never get into debt.
	usersPerCore = 400
	// However small the share, enough users add up to all the time that a busy node has left. They would then stay out of
	// debt, since each gets less than its share. So all backlogged users together have only one part in backloggedPerCore of
	// a core: beyond that, the time that they spend waiting pays off none of their debt. This does not apply near mostDebt,
	// where it would only send a user to the back of the queue after each small task.
	backloggedPerCore = 10
	// credit is how much of its share a user can save up: 800 ms buys 2 ms of work at full priority.
	credit = 800 * time.Millisecond
	// mostDebt is how far ahead of its share a user is counted as being, however much idle time it has used.
	// It is the same for 30 ms of work as for an hour's, so users who are that far ahead take turns.
	mostDebt = 11 * time.Second
	// Cost alone cannot tell an honest user's large report from an attack. But the report is a few tasks and soon over,
	// whereas attackers keep asking, or ask for much at once. So a user who is deep in debt draws on a reserve, which buys
	// 500 ms of work and refills at the user's share. Work draws on it only while others wait, and then once more for each
	// further task that the user has waiting. A user who has spent it is due spentDelay later.
	reserve    = 200 * time.Second
	spentDelay = time.Second
	// deepDebt is the debt from which a user is no longer taken for an ordinary one that has just loaded.
	deepDebt = 8 * time.Second

	// mostPaused bounds the tasks of one account that are part way through, since each retains memory and a snapshot.
	// Beyond it, each of the user's clients may have one.
	mostPaused = 8
	// fewCores is how many cores work at once on the large tasks of an account whose user retains over Queue.MuchMemory.
	// A task is large once it retains over one part in largeShare of that.
	fewCores, largeShare = 2, 512
	// One commit can give a few milliseconds of work to each of a thousand users. In equal turns, all of those tasks would be
	// part way through at once, each with its memory. So the slices of bulk work are longer by one SliceTime for every
	// pausedPerSlice tasks that are paused, up to longestSlice. They never are for a user who is deep in debt.
	pausedPerSlice, longestSlice = 8, 12 * SliceTime
	// leastExpected is what a Small task in a backlog is taken to cost at least, with the patch that it leads to. Without it, a
	// class that has run only trivial tasks so far would not spread its first backlog at all.
	leastExpected = FramePrice
	// lastStretch takes the place of Bulk's stretch for a Task that is Last. On an eighth of a core, a row that 10,000 clients have
	// would take a second whenever something else fills the node, as a garbage collection does.
	lastStretch = 2

	// MostSpread bounds how far into the future a class's backlog is spread.
	MostSpread = 3 * time.Second
)

// Class says how urgent a task is.
type Class uint8

// The classes, most urgent first.
const (
	Upkeep     Class = iota // repairing a view, or sending a patch
	Awaited                 // bulk work that an ordinary commit waits for, or a repair that follows another of its view
	Opening                 // a connected client's new query
	Bulk                    // upkeep that one commit causes for very many clients at once, and reopening their views
	Rebinding               // the first look at a client whose access has changed, from which Bulk tasks follow
	Arriving                // the queries of a client that has just connected
	Long                    // the rest of a task that has used up a slice
	Background              // what nobody waits for
	classCount
)

var classes = [classCount]struct {
	name string
	// delay is how long after it was queued a task of this class falls due.
	delay time.Duration
	// stretch spreads out the due times of a backlog, by so many times the work that it is expected to take. A stretch
	// of 4 thus gives the class a quarter of a core when others compete, and the rest goes to tasks that come later.
	stretch time.Duration
}{
	Upkeep:     {"upkeep", 0, 0},
	Awaited:    {"awaited", TaskPrice, 2}, // just behind the upkeep of the same moment, which its patch can then include
	Opening:    {"opening", 10 * time.Millisecond, 2},
	Bulk:       {"bulk", 10 * time.Millisecond, 8},
	Rebinding:  {"rebinding", 10 * time.Millisecond, 64}, // so far apart that one client's work ends before the next one's begins
	Arriving:   {"arriving", 50 * time.Millisecond, 4},
	Long:       {"long", 200 * time.Millisecond, 0},
	Background: {"background", mostDebt + 2*spentDelay, 0}, // behind even the users who are deepest in debt
}

func (c Class) String() string { return classes[c].name }

// KeepsUp reports whether the class's work follows from commits, and not from what a client has asked for.
func (c Class) KeepsUp() bool { return c <= Rebinding && c != Opening }
