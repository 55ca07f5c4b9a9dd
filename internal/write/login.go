package write

import (
	"context"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// logIn returns a new connection, to whichever history Postgres has.
func (p *pool) logIn(ctx context.Context) (*conn, error) {
	return pghosts.Connect(ctx, p.logins, pghosts.Kind[*conn]{Name: "write", Config: p.config, Open: openConn})
}

func openConn(ctx context.Context, config *pgconn.Config) (*conn, *pgconn.PgConn, error) {
	c := &conn{prepared: map[string]string{}}
	config.AfterConnect = func(ctx context.Context, fresh *pgconn.PgConn) error { // levada.enter still needs the default path
		results, err := fresh.Exec(ctx, "SET search_path = "+sqlgen.TrustedPath+"; SELECT "+pg.HistorySQL).ReadAll()
		if err == nil {
			c.history, err = strconv.ParseUint(string(results[1].Rows[0][0]), 10, 64)
		}
		if err == nil {
			_, err = fresh.Prepare(ctx, copiedTypesName, copiedTypesSQL, nil)
		}
		if err == nil {
			c.copiedTypes, err = copiedTypes(ctx, fresh)
		}
		return err
	}
	var err error
	c.PgConn, err = pgconn.ConnectConfig(ctx, config)
	return c, c.PgConn, err
}

// isIn reports whether the connection is to that history of Postgres. Any will do for 0.
func (c *conn) isIn(history uint64) bool { return history == 0 || c.history == history }

// strayTime is how long a connection to another history than the node's stands for what new ones would find. The log is likely
// to take the node to that history, but the address may also come to lead to the node's.
func (c *conn) strayTime() time.Duration { return max(2*time.Second, pghosts.Worth(c.PgConn)) }

// stray is the latest connection that has led to another history than the one wanted.
type stray struct {
	*conn
	wanted uint64
	until  time.Time
}

// connect returns an unused connection to a history.
func (p *pool) connect(ctx context.Context, history uint64) (*conn, error) {
	p.mu.Lock()
	s := p.stray
	if s.conn != nil && s.wanted == history && time.Now().Before(s.until) {
		p.mu.Unlock()
		return nil, errOtherHistory
	}
	p.stray = stray{}
	p.mu.Unlock()
	if s.conn != nil && s.isIn(history) {
		return s.conn, nil
	} else if s.conn != nil {
		s.close()
	}
	p.opening.Add(1)
	defer p.opening.Add(-1)
	c, err := p.logIn(ctx)
	if err != nil || c.isIn(history) {
		return c, err
	}
	p.keepStray(stray{c, history, time.Now().Add(c.strayTime())})
	return nil, errOtherHistory
}

func (p *pool) keepStray(s stray) {
	p.mu.Lock()
	if !p.closed || s.conn == nil {
		p.stray, s = s, p.stray
	}
	p.mu.Unlock()
	if s.conn != nil {
		s.close()
	}
}
