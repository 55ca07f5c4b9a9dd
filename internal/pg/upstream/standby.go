package upstream

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A standby is a server that has caught up with this primary over physical replication. It stays one while it is away,
// since a failover may be about to go to it, so the table levada.standby remembers it. It stops being one when the
// operator drops its slot or deletes its row. A row holds only for one timeline, so a promoted primary starts with none.
//
// One that is still being seeded does not count, or adding a standby would stop all delivery for hours. Nor do programs
// that take backups or archive the WAL. Those replay nothing, and a role that may not see that goes by their names.
// A backup shows what it is only a moment after it has connected, so a row that is owed to its connection alone then goes.
//
// Any role can see how far a slot has come. For a standby without one, it needs pg_read_all_stats. Several of those can
// have one name, so a row says how many servers have answered under it at once. A sender that has not been answered since
// the latest began may be what is left of the same server's last connection. An answer's time is by the standby's clock, so
// its place in the WAL must show that. If one of them is away, a new standby that has its name and a slot is taken for it,
// just as one without a slot would be.
//
// A standby that has a slot is also seen without it, as its connection begins and ends. So a new row without a slot is only
// a newcomer's until two looks have seen one sender stream without any, or stay so for a minute if the role cannot see more.
// A newcomer is awaited like any other, but is forgotten once its name is connected only with a slot.
const (
	thisTimelineSQL = `(` + systemIDSQL + ` || '/' || ` + timelineSQL + `)`

	standbysSQL = `
	with sender as (
		select case when not temporary then slot_name::text else r.application_name end as name,
			coalesce(not temporary, false) as slot, coalesce(flush_lsn, restart_lsn) as flushed, r.state,
			r.application_name, r.pid,
			r.application_name ~* '(base|pro|streaming_)backup|receive_?(wal|xlog)' and replay_lsn is null
				or (temporary and slot_name ~ '^pg_basebackup_') is true
				or r.pid in (select pid from pg_stat_progress_basebackup) as archives,
			replay_lsn is not null or r.state is null as may_replay,
			flush_lsn > max(coalesce(seen_at, 'FFFFFFFF/FFFFFFFF')) over (partition by r.application_name) as answered
		from pg_stat_replication r join pg_stat_activity a using (pid) left join pg_replication_slots on active_pid = r.pid
			left join levada.sender on began = r.backend_start
		where a.datid is null and a.usesysid is not null), -- Postgres 18 lists a session before it has either
	caught_up as (
		select * from sender where may_replay and not archives
			and (state = 'streaming' or coalesce(pg_current_wal_lsn() - flushed < 16 << 20, state is null))),
	recorded as (
		select name, slot, servers, pid from levada.standby r left join levada.sole_sender p using (name)
		where timeline = ` + thisTimelineSQL + `
			and (not slot or name in (select slot_name from pg_replication_slots))
			and not exists (select from sender s where archives and (s.name, s.slot) = (r.name, r.slot) and (s.slot or s.pid = p.pid))
			and not (not slot and name in (select name from levada.newcomer)
				and (select bool_and(s.slot) from sender s where s.application_name = r.name and not archives) is true)),
	known as (
		select name, slot, max(servers) as servers, case when min(coalesce(pid, 0)) = max(pid) then max(pid) end as pid from (
			select name, slot, servers - least(
				greatest(0, servers - (select count(*) from sender s where (s.name, s.slot) = (r.name, r.slot))),
				(select count(*) from caught_up c where c.slot and not r.slot and c.application_name = r.name
					and c.name not in (select name from recorded where slot))) as servers, pid
			from recorded r
			union select name, slot, greatest(1, count(*) filter (where answered)), case when count(*) = 1 then min(pid) end
			from caught_up group by name, slot) seen
		where servers > 0 group by name, slot)
	select name, slot, servers, pid, coalesce(cardinality(positions), 0) >= servers as connected,
		coalesce(positions[servers] - '0/0', 0) as flushed,
		coalesce(greatest(0, pg_current_wal_lsn() - positions[servers]), 0) as behind_bytes
	from known left join (
		select name, slot, array_agg(flushed order by flushed desc nulls last) as positions
		from sender where not archives group by name, slot) connections using (name, slot)`
)

// Standby is a server to which the primary could fail over.
type Standby struct {
	Name      string `json:"name"` // of its slot; without one, its application_name
	Slot      bool   `json:"slot"`
	Servers   int    `json:"servers"` // that have this name; the other fields are of the one that is furthest behind
	Connected bool   `json:"connected"`
	Flushed   uint64 `json:"flushed"` // how far it has the WAL; 0 if it is away, or this role may not see that
	Behind    int64  `json:"behind_bytes"`
}

// Standbys says what a commit waits for before it is delivered.
type Standbys struct {
	Synchronous bool      `json:"synchronous"`     // Postgres itself says which of them must have a commit
	MayLose     bool      `json:"may_lose_writes"` // as DB.FailoverMayLoseWrites
	Blind       bool      `json:"blind"`           // the role lacks pg_read_all_stats, so it may take a backup for a standby
	List        []Standby `json:"list"`
}

// Standbys returns those of the primary. It changes nothing, and does not need Install to have run.
func (db *DB) Standbys(ctx context.Context) (*Standbys, error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	s, err := db.readStandbys(ctx, conn, standbysSQL)
	if code := sqlState(err); code == undefinedTable || code == undefinedColumn { // not installed, or not yet upgraded
		unrecorded := `(select slot_name::text as name, true as slot, 1 as servers, ` + thisTimelineSQL + ` as timeline ` +
			idleSlotsSQL + `)`
		const unseen = `(select null::timestamptz as began, null::pg_lsn as seen_at) unseen`
		const none = `(select null::text as name, null::int as pid)`
		standIns := strings.NewReplacer("levada.standby", unrecorded, "levada.sender", unseen, "levada.sole_sender", none,
			"levada.newcomer", none+" nobody")
		return db.readStandbys(ctx, conn, standIns.Replace(standbysSQL))
	}
	return s, err
}

func (db *DB) readStandbys(ctx context.Context, conn *pgx.Conn, sql string) (*Standbys, error) {
	s := &Standbys{MayLose: db.FailoverMayLoseWrites}
	return s, conn.QueryRow(ctx, `select current_setting('synchronous_standby_names') <> '',
		not pg_has_role('pg_read_all_stats', 'usage'), coalesce(jsonb_agg(s order by name), '[]') from (`+sql+`) s`).
		Scan(&s.Synchronous, &s.Blind, &s.List)
}

// recordStandbys makes levada.standby, levada.sole_sender and levada.newcomer say who the standbys are now, levada.sender
// which connections there are, and levada.physical_slot which slots keep WAL. It writes nothing if that has not changed.
func recordStandbys(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `with now as (select name, slot, `+thisTimelineSQL+` as timeline, servers, pid from (`+standbysSQL+`) s),
		gone as (delete from levada.standby where (name, slot, timeline) not in (select name, slot, timeline from now)),
		slots as (select slot_name::text from pg_replication_slots where slot_type = 'physical' and restart_lsn is not null),
		dropped as (delete from levada.physical_slot where name not in (table slots)),
		made as (insert into levada.physical_slot table slots except table levada.physical_slot on conflict do nothing),
		senders as (select r.backend_start from pg_stat_replication r join pg_stat_activity using (pid)
			where datid is null and r.backend_start is not null),
		closed as (delete from levada.sender where began not in (table senders)),
		opened as (insert into levada.sender select backend_start, pg_current_wal_lsn() from senders on conflict do nothing),
		sole as (select name, pid from now where not slot and pid is not null),
		shared as (delete from levada.sole_sender where name not in (select name from sole)),
		first as (insert into levada.sole_sender table sole except table levada.sole_sender
			on conflict (name) do update set pid = excluded.pid),
		bare as (select application_name as name, pid, state from pg_stat_replication
			where pid not in (select active_pid from pg_replication_slots where active and not temporary)),
		new as (select name from now where not slot
			and ((name, slot, timeline) not in (select name, slot, timeline from levada.standby) or name in (select name from levada.newcomer))
			except select name from levada.newcomer join bare using (name, pid)
			where coalesce(state in ('catchup', 'streaming'), since < now() - interval '1 min')),
		settled as (delete from levada.newcomer where name not in (table new)),
		came as (insert into levada.newcomer select name, coalesce(pid, 0) from new left join bare using (name) on conflict do nothing)
		insert into levada.standby select name, slot, timeline, servers from now except table levada.standby
		on conflict (name, slot, timeline) do update set servers = excluded.servers`)
	return err
}

const idleSlotsSQL = `from pg_replication_slots where slot_type = 'physical' and not active and restart_lsn is not null`

// presumeStandbys is for the slots that were made while no tailer ran. Nobody has seen who used them, so each counts.
func presumeStandbys(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `insert into levada.standby select slot_name, true, `+thisTimelineSQL+` `+idleSlotsSQL+`
		and slot_name::text not in (table levada.physical_slot) on conflict do nothing`)
	return err
}

// awaited reports whether commits wait at all.
func (s *Standbys) awaited() bool { return s.Synchronous || len(s.List) > 0 && !s.MayLose }

// flushed returns how far every standby has the WAL, since any of them may be the one that is promoted.
func (s *Standbys) flushed() uint64 {
	if len(s.List) == 0 {
		return 0
	}
	return slices.MinFunc(s.List, func(a, b Standby) int { return cmp.Compare(a.Flushed, b.Flushed) }).Flushed
}

// String says what commits wait for.
func (s *Standbys) String() string {
	var each []string
	for _, standby := range s.List {
		switch {
		case !standby.Connected && standby.Servers > 1:
			each = append(each, fmt.Sprintf("one of the %d named %s is away", standby.Servers, standby.Name))
		case !standby.Connected:
			each = append(each, standby.Name+" is away")
		case standby.Flushed == 0:
			each = append(each, standby.Name+" is connected")
		default:
			each = append(each, fmt.Sprintf("%s lacks %d bytes", standby.Name, standby.Behind))
		}
	}
	switch list := strings.Join(each, ", "); {
	case s.Synchronous:
		return strings.TrimSuffix("commits are delivered once the synchronous standbys have them: "+list, ": ")
	case s.MayLose:
		return strings.TrimSuffix("commits wait for no standby, since failover_may_lose_writes is set: "+list, ": ")
	case len(s.List) == 0:
		return "Postgres has no standby, so commits are delivered at once"
	case len(s.List) == 1 && s.List[0].Servers == 1:
		return "commits are delivered once a standby has them: " + list
	default:
		return "commits are delivered once every standby has them: " + list
	}
}

// Obstacle says why no commit can be delivered for now, and what to do about it. It is empty if commits can be.
func (s *Standbys) Obstacle() string {
	if s.Synchronous || !s.awaited() || s.flushed() > 0 {
		return ""
	}
	const otherwise = `, or set "failover_may_lose_writes" in the configuration`
	if i := slices.IndexFunc(s.List, func(s Standby) bool { return s.Connected && s.Flushed == 0 }); i >= 0 {
		return fmt.Sprintf("no commit reaches a client, since this role may not see how far the standby %q has come: "+
			"GRANT pg_read_all_stats to it, give the standby a slot"+otherwise, s.List[i].Name)
	}
	var away, removals []string
	for _, standby := range s.List {
		removal := "DELETE FROM levada.standby WHERE name = '%s'"
		if standby.Slot {
			removal = "SELECT pg_drop_replication_slot('%s')"
		}
		if !standby.Connected {
			away = append(away, standby.Name)
			removals = append(removals, fmt.Sprintf(removal, strings.ReplaceAll(standby.Name, "'", "''")))
		}
	}
	which := "every standby is away"
	if len(away) < len(s.List) {
		which = "a standby is away"
	}
	return fmt.Sprintf("no commit reaches a client while %s (%s), since a failover to it would lose the commit: bring it back; "+
		"or if it is gone for good, run %s, or name those that you would promote in synchronous_standby_names"+otherwise,
		which, strings.Join(away, ", "), strings.Join(removals, "; "))
}
