package upstream

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// BeginRunSQL records this run of Postgres in levada.cut, and where the last one ended. It must come before the run's
// first mark and its first write.
const BeginRunSQL = "select levada.begin_run(" + HistorySQL + ")"

// cutInRunSQL records that commits were lost though Postgres has run on. If no tailer has marked this run, the loss came before it.
const cutInRunSQL = `select levada.keep_reached(levada.add_cut(null, levada.last_witness(null))) where ` + markedSQL + `;
	update levada.cut set by_tailer = true where at = (select max(at) from levada.cut) and ` + markedSQL

const markedSQL = `exists (select from levada.mark where history = ` + HistorySQL + `)`

// Postgres may have run unseen between the last recorded run and this one, so what the tailer finds corrects the cut.
const (
	// KeptRunSQL takes a version from which the epoch has gone on. That is of the run that made the last mark before it.
	KeptRunSQL = `update levada.cut c set upto = $1 where upto < $1
		and history = (select history from levada.mark where position <= $1 order by position desc limit 1)`
	// KeptOfRunSQL takes a run, one of its versions, and a later run that has that. It returns whether this is the later one.
	KeptOfRunSQL = `with kept as (update levada.cut set upto = $2 where history = $1 and upto < $2 and ` + HistorySQL + ` = $3)
		select ` + HistorySQL + ` = $3`
	// lostRunSQL is for one that may have lost commits. Only the marks then vouch for that run, and levada.followed.
	// If $1 is true, any promotion in this very run does too.
	lostRunSQL = `update levada.cut c set upto = least(upto, (select max(position) from levada.mark m where m.history = c.history))
		where at = (select max(at) from levada.cut where upto is not null) and not ($1 and pg_last_wal_replay_lsn() is not null)
		and upto is distinct from pg_last_wal_replay_lsn() - '0/0'`
)

const (
	// upgradedSQL tells pg_upgrade from a dump that has got the same OIDs. Only the former leaves rows that are older than their table.
	upgradedSQL = `select exists (select from (select tableoid, xmin from levada.mark union all select tableoid, xmin from levada.cut) kept(t, x)
		join pg_attribute a on (attrelid, attname) = (t, 'ctid') and age(x) > age(a.xmin))`
	// copiedSQL records the cut of a database that is a copy of another's files, as CREATE DATABASE makes. Like any backup of
	// files it knows its own ids, while its sequences may have given others since.
	copiedSQL = "select levada.keep_reached(levada.add_cut_in(" + HistorySQL + `));
		update levada.cut set horizon = coalesce(levada.last_witness(null), horizon) where at = (select max(at) from levada.cut)`
	// intactSQL records that the cut which was just made has lost nothing of what this database has delivered.
	intactSQL = "update levada.cut set intact = levada.last_version() where at = (select max(at) from levada.cut)"
	// settleCutsSQL comes between two epochs, and takes the last version that the log has of the former. That epoch went on
	// until levada resume had committed. If the log is ahead, the machine was restored with its memory, and versions prove nothing.
	settleCutsSQL = `update levada.cut set
			intact = case when intact is not null then case when $1::bigint between 1 and delivered then wal_end else delivered end end,
			until = case when $1 > case when intact is null then wal_end else delivered end then x'7fffffffffffffff'::bigint else wal_end end
		from levada.last_version() delivered, cast(pg_current_wal_insert_lsn() - '0/0' as bigint) wal_end
		where until is null and made_in = ` + HistorySQL
)

// Era is the time since Postgres last started or was restored. Only a restore takes runs out of the database's past. A standby
// that was promoted within the era has inherited its first cut, and may have carried on any of its epochs.
type Era struct {
	Cut    uint64 // the latest when it began
	Epochs string // the ids of its latest, with spaces between
}

// Had reports whether an epoch is one of the era's.
func (e Era) Had(epoch string) bool { return slices.Contains(strings.Fields(e.Epochs), epoch) }

// enterEraSQL takes the epoch that is about to be streamed.
const enterEraSQL = `update levada.applied set era = case
		when era->>'of' = now then era || jsonb_build_object('epochs', left($1 || ' ' || (era->>'epochs'), 2000))
		else jsonb_build_object('of', now, 'cut', (select max(at) from levada.cut), 'epochs', $1::text) end
	from concat(` + HistorySQL + `, ' ', 'levada.ledger'::regclass::oid) now, set_config('synchronous_commit', 'local', true)
	where (era->>'of' = now and starts_with(era->>'epochs', $1)) is not true`

// Line names the commits that a node delivers, so that Postgres can later tell whether it has them. See sql/76-cuts.sql.
type Line struct {
	History uint64 // as HistorySQL
	Cut     uint64 // the latest when the node began to follow
}

func (l Line) String() string {
	return fmt.Sprintf("%s.%s", strconv.FormatUint(l.History, 36), strconv.FormatUint(l.Cut, 36))
}

// ParseLine takes any text. A device that was never told a line gives only its history, which is a time as a cut is.
func ParseLine(text string) (l Line) {
	history, cut, told := strings.Cut(text, ".")
	l.History, _ = strconv.ParseUint(history, 36, 63)
	if l.Cut, _ = strconv.ParseUint(cut, 36, 63); !told {
		l.Cut = l.History
	}
	return l
}
