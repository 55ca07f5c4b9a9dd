package tail

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
)

// A former primary that becomes a standby still has Levada's slot. That would keep WAL without end, and keep Postgres from
// synchronizing the present one. Only a session on that standby can see or drop it, and the new primary shows a replica's
// address without its port. So each tailer notes where its primary is, in levada.slot_host, which the next primary inherits.

const (
	leftSlotGap = 5 * time.Second

	ownAddressSQL = `coalesce(host(inet_server_addr()), ''), coalesce(inet_server_port(), 0)`
	// A row that is right is not written again, which would take a transaction id in each round.
	noteHostSQL = `insert into levada.slot_host (system_id, timeline, address, port, direct)
		select ` + epochs.SystemIDSQL + `, ` + epochs.TimelineSQL + `, address, port, address = $1 and port::text = $2
		from (select ` + ownAddressSQL + `) own (address, port)
		except select system_id, timeline, address, port, direct from levada.slot_host
		on conflict (system_id, timeline) do update set (address, port, direct) = (excluded.address, excluded.port, excluded.direct)`

	// formerHostsSQL lists the former primaries, if there is any replica that one of them could be. One is findable if a
	// replica streams from an address at which a tailer has already logged in, unless that has moved on with the primary.
	formerHostsSQL = `with replica as (
			select host(r.client_addr) as address from pg_stat_replication r join pg_stat_activity a using (pid)
			where a.datid is null and a.usesysid is not null)
		select timeline, address, port, refused,
			direct and (address, port) <> (` + ownAddressSQL + `) and exists (select from replica where address = h.address)
		from levada.slot_host h
		where system_id = ` + epochs.SystemIDSQL + ` and timeline < ` + epochs.TimelineSQL + ` and exists (select from replica)`

	dropLeftSQL = `select pg_drop_replication_slot(slot_name) from pg_replication_slots s, levada.epoch
		where pg_is_in_recovery() and id = $1 and slot_name = slot and not active
			and (to_jsonb(s) @> '{"failover": true, "synced": false}' or confirmed_flush_lsn < began and not to_jsonb(s) @> '{"synced": true}')`
	noneLeftSQL = `select distinct address, port from levada.epoch, levada.slot_host
		where pg_is_in_recovery() and id = $1 and (address, port) = (` + ownAddressSQL + `)
		and not exists (select from pg_replication_slots s where slot_name = slot and not to_jsonb(s) @> '{"synced": true}')`
)

type formerHost struct {
	Timeline          int32
	Address           string
	Port              int
	Refused, Findable bool
}

func formerHosts(ctx context.Context, conn *pgx.Conn) ([]formerHost, error) {
	rows, _ := conn.Query(ctx, formerHostsSQL)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[formerHost])
}

// dropLeftSlots runs until the Tail ends. What fails in one round is tried again in the next.
func (t *Tail) dropLeftSlots() error {
	return pg.Repeat(t.running, leftSlotGap, func() error {
		_ = t.onPrimary(t.running, t.visitFormerHosts)
		t.db.Primaries.Visit(t.running, t.dropLeftSlot)
		return nil
	})
}

// onPrimary lends a connection that waits neither for a restore's locks nor for a standby.
func (t *Tail) onPrimary(ctx context.Context, use func(context.Context, *pgx.Conn) error) error {
	conn, err := t.db.Connect(ctx, "control", pg.Settings{"lock_timeout": "100ms", "synchronous_commit": "local"})
	if err != nil {
		return err
	}
	defer pg.HangUp(conn)
	return use(ctx, conn)
}

func (t *Tail) visitFormerHosts(ctx context.Context, conn *pgx.Conn) error {
	address, port, _ := net.SplitHostPort(conn.PgConn().Conn().RemoteAddr().String()) // a Unix socket has neither
	if _, err := conn.Exec(ctx, noteHostSQL, address, port); err != nil {
		return err
	}
	hosts, err := formerHosts(ctx, conn)
	for _, host := range hosts {
		if !host.Findable {
			continue
		}
		// If nothing listens there, the replica at that address is another server.
		failure := t.visit(ctx, net.JoinHostPort(host.Address, strconv.Itoa(host.Port)))
		if refused := failure != nil && !errors.Is(failure, syscall.ECONNREFUSED); refused != host.Refused {
			_, err = conn.Exec(ctx, "update levada.slot_host set refused = $1 where timeline = $2", refused, host.Timeline)
		}
	}
	return err
}

// visit logs in as the URL says, with its checks of TLS, at another address.
func (t *Tail) visit(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, leftSlotGap)
	defer cancel()
	config := &t.db.Configure("control", nil).Config
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
	config.ValidateConnect, config.AfterConnect = nil, nil
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err == nil {
		defer pg.HangUp(conn)
		t.dropLeftSlot(ctx, conn)
	}
	return err
}

// dropLeftSlot does nothing on a server that is not a standby in the Tail's epoch.
func (t *Tail) dropLeftSlot(ctx context.Context, conn *pgconn.PgConn) {
	if conn.Exec(ctx, "set search_path = "+pg.SessionSettings["search_path"]).Close() != nil {
		return
	}
	epoch := [][]byte{[]byte(t.epoch.ID)}
	conn.ExecParams(ctx, dropLeftSQL, epoch, nil, nil, nil).Read() // the next query shows whether it failed
	for _, own := range conn.ExecParams(ctx, noneLeftSQL, epoch, nil, nil, nil).Read().Rows {
		_ = t.onPrimary(ctx, func(ctx context.Context, primary *pgx.Conn) error {
			_, err := primary.Exec(ctx, "delete from levada.slot_host where address = $1 and port::text = $2 and timeline < "+epochs.TimelineSQL,
				string(own[0]), string(own[1]))
			return err
		})
	}
}

// LeftSlotNeed tells of a former primary that may be a standby now, and that no tailer can look at.
func LeftSlotNeed(ctx context.Context, conn *pgx.Conn) (needs []pg.Need, _ error) {
	hosts, err := formerHosts(ctx, conn)
	for _, host := range hosts {
		if !host.Findable || host.Refused {
			needs = append(needs, pg.Need{
				Warning: true,
				Why: fmt.Sprintf("the primary from before a failover (%s, port %d) is out of Levada's reach. "+
					"If you made it a standby, it keeps Levada's slot, and WAL without end", host.Address, host.Port),
				Command: "SELECT pg_drop_replication_slot(slot) FROM levada.epoch WHERE pg_is_in_recovery() on that standby, if there is one; " +
					fmt.Sprintf("then DELETE FROM levada.slot_host WHERE timeline = %d on the primary", host.Timeline),
			})
		}
	}
	return needs, err
}
