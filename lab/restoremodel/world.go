// Package restoremodel is a model of the rules by which a write is run or held: the fence, the line and the generation.
//
// It has one device with two tabs, one node, two tailers whose fences overlap, and a Postgres that crashes, fails over,
// and is restored in every way.
// Its tests check that no write runs on a past that Postgres has lost, reaches another row or is applied twice, and that no
// harmless fault holds one. They also leave out each rule in turn, which must break one of those promises.
//
// It shares no code with the product, and leaves out the numbering of writes, older clients and read rules. A world is a
// plain value, so any goroutine may use its own.
package restoremodel

const (
	mostWrites = 3
	mostIDs    = 9
	mostNames  = 16 // of lines and generations
)

// flaw names the rule that is left out.
type flaw uint8

const (
	none flaw = iota
	fenceAfterDelivery
	standbyLacksFence
	lineIsTheServersRun
	fenceIgnoresVisibility
	fenceIgnoresSeal
	secondTailerDoesNotFence
	moveIsEnough
	anyWaitCoversAllMoves
	failedWaitPasses
	lateWaitRenames
	laterLoginIsTrusted
	nodeTrustsItsCopy
	noGeneration
	endNotAwaited
	pauseNotAwaited
	pauseStartsNoGeneration
	dumpOfAPauseIsWhole
	dumpOfARestoreIsWhole
	everyEndStartsAGeneration
	clientIDsOutliveGeneration
	policyIgnoresGeneration
	realIDHasNoBasis
	retryDropsTheIDsBasis
	lostIDStaysLost
	basisIsTheStoredOne
	retryIsANewWrite
	warningIsStale
	emptyBasisPasses
	clockGoesBackToo // not a rule, but the hole that is left
)

type basis struct {
	generation, line, version uint8
	lastChange                change // only while nothing but heartbeats has followed it
}

// change names a commit that is more than a heartbeat, by the line that first fenced it.
type change struct{ line, version uint8 }

// view is what one commit shows.
type view struct {
	commits uint32 // the truth, as a set, which no rule may read
	version uint8
	rows    [mostIDs]uint8 // which thing each serial id means
	ledger  [mostWrites]entry
}

type entry struct {
	try, id uint8
	outcome outcome
}

type outcome uint8

const (
	saved outcome = iota + 1
	held
	heldMaybeSaved
	repeated
)

type database struct {
	view
	limbo      uint32           // the last commit, if it is in the WAL and not yet visible
	fence      [mostNames]uint8 // by line: its last version, plus one
	run        uint8            // only for lineIsTheServersRun
	generation uint8
	origin     uint8 // how many of the device's writes have been settled
	held       uint8 // has a bit for each row of levada.held

	// How often each write has been applied to a synced table, and to one that a dump may leave alone.
	inTable, inAudit [mostWrites]uint8

	paused bool
	broken bool // the seal
	mixed  bool // levada resume will find that the ledger and the tables did not come together
}

func (d *database) has(b basis) bool {
	return b.generation == d.generation && d.fence[b.line] > b.version
}

// hasChanges is the weaker question that is enough for a write.
func (d *database) hasChanges(b basis) bool {
	return d.has(b) || d.has(basis{generation: b.generation, line: b.lastChange.line, version: b.lastChange.version})
}

// move is a fence whose row Postgres shows, and may yet lose.
type move struct {
	number uint8 // in the order of the WAL, from 1
	wal    database
	covers replica
}

type tailer struct {
	line       uint8 // 0 if it has stopped
	generation uint8
	fenced     uint8 // as database.fence
	owed       uint8 // only for fenceAfterDelivery
	batch      view
	full       bool
	underWay   [2]move // each on a connection of its own
	passed     uint8   // the number of the latest move that it has delivered
	lastChange change
	changes    uint32 // the commits up to lastChange
}

type replica struct {
	view
	basis
}

type kind uint8

const (
	insertSerial kind = iota + 1
	editSeen
	editOwn    // by the temporary id of the first write
	insertUUID // for which the app has set apply_after_restore
)

type writeState uint8

const (
	queued writeState = iota + 1
	kept
	over
)

type write struct {
	kind           kind
	state          writeState
	try, id, thing uint8
	firstMadeIn    uint8 // a generation
	basis, idBasis basis
	seen           uint32 // the commits that its tab showed
	// It may be saved already, and a person has retried it all the same.
	warned, overruled bool
}

// device is the storage that its tabs share. The first tab leads, and shows what is stored. The second may lag.
type device struct {
	replica
	secondTab replica
	writes    [mostWrites]write
	realID    uint8 // of the first write
	idBasis   basis
	idLost    bool // the ledger was last heard to be short of that write
}

type imageKind uint8

const (
	files imageKind = iota + 1
	dump
	machine
)

type image struct {
	kind    imageKind
	db      database
	tailers [2]tailer
	node    replica
}

// budget bounds a history.
type budget struct {
	inserts, writes, images, faults, retries, rotations, deviceCopies, pauses, idleEnds uint8
	overlaps, heartbeats                                                                uint8
	secondTailer, secondTab, quietLines                                                 bool
}

type world struct {
	flaw            flaw
	db, standby     database
	tailers         [2]tailer
	node            replica
	device, backup  device
	hasDeviceBackup bool
	images          [2]image
	commit, name    uint8
	moves, awaited  uint8 // how many have been made, and how many of those the standby has
	left            budget
	lossy           bool // something has happened after which a write may be held
}

func newWorld(f flaw, b budget) world {
	w := world{flaw: f, left: b}
	w.db.generation = 1
	w.standby = w.db
	return w
}

func (w *world) hasRoom() bool { return w.name < mostNames-3 && w.commit < 30 }

func (w *world) freshName() uint8 { w.name++; return w.name }

func (w *world) commitOne() uint32 {
	w.commit++
	w.db.commits |= 1 << w.commit
	w.db.version++
	return 1 << w.commit
}

func (v *view) nextID() uint8 {
	id := uint8(1)
	for v.rows[id] != 0 {
		id++
	}
	return id
}

func (v *view) add(thing uint8) uint8 {
	id := v.nextID()
	v.rows[id] = thing
	return id
}

// event is one thing that can happen next. It returns the promise that it broke, or "".
type event struct {
	name   string
	rare   bool // a random history takes it less often, and so gets somewhere between two such events
	change func(*world) string
}

type events []event

func (es *events) when(can bool, name string, change func(*world)) {
	if can {
		*es = append(*es, event{name, true, func(w *world) string { change(w); return "" }})
	}
}

func (es *events) often(can bool, name string, change func(*world)) {
	if es.when(can, name, change); can {
		(*es)[len(*es)-1].rare = false
	}
}

// next appends all that can happen next.
func (w *world) next(es events) events {
	w.appEvents(&es)
	w.tailerEvents(&es)
	w.deviceEvents(&es)
	w.operatorEvents(&es)
	w.faults(&es)
	return es
}
