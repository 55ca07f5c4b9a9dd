package project

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

// PrivateDatabase is a Postgres for a developer who has none, made from the project's SQL.
type PrivateDatabase struct {
	*localpg.Server
	URL string
}

// StartDatabase starts a private Postgres. With a folder, its rows are kept from one start to the next.
func StartDatabase(ctx context.Context, dir string, port int) (*PrivateDatabase, error) {
	server, err := localpg.Start(ctx, localpg.Options{Dir: dir, Port: port})
	if err != nil {
		return nil, err
	}
	url, err := server.CreateDatabase(ctx, "app")
	if err != nil {
		return nil, errors.Join(err, server.Stop())
	}
	return &PrivateDatabase{server, url}, nil
}

// downMigration matches the files that undo a migration.
var downMigration = regexp.MustCompile(`(^|[./_-])down\.sql$`)

// sqlFiles returns a file, or the SQL files in and below a folder in the order of their paths.
func sqlFiles(root string) (files []string, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && (path == root || strings.HasSuffix(path, ".sql") && !downMigration.MatchString(path)) {
			files = append(files, path)
		}
		return err
	})
	slices.Sort(files)
	return files, err
}

// Migrate runs each of the SQL files under root that has not run in this database, and returns their paths.
func Migrate(ctx context.Context, url, root string) (ran []string, err error) {
	files, err := sqlFiles(root)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		isNew, err := runOnce(ctx, url, file)
		if err != nil {
			return ran, err
		}
		if isNew {
			ran = append(ran, file)
		}
	}
	return ran, nil
}

// psqlGuard matches the commands for psql that pg_dump puts around a dump.
var psqlGuard = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)

// downPart matches what undoes a migration within its own file, as dbmate, goose, sql-migrate and node-pg-migrate mark that.
var downPart = regexp.MustCompile(`(?ims)^--\s*(migrate:down|\+goose\s+down|\+migrate\s+down|down\s+migration)\b.*?` +
	`(\z|^--\s*(?:migrate:up|\+goose\s+up|\+migrate\s+up|up\s+migration)\b)`)

// runOnce runs a file in one transaction with the note that it has run. It has a connection of its own, since a dump
// changes its session's settings.
func runOnce(ctx context.Context, url, file string) (isNew bool, err error) {
	text, err := os.ReadFile(file)
	if err != nil || strings.TrimSpace(string(text)) == "" { // an editor or a tool has yet to fill it
		return false, err
	}
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx) // which rolls back
	_, err = conn.Exec(ctx, `begin; create schema if not exists levada_dev;
		create table if not exists levada_dev.migration (file text primary key, digest text not null)`)
	if err != nil {
		return false, err
	}
	sum := sha256.Sum256(text)
	digest := hex.EncodeToString(sum[:])
	var known string
	switch err := conn.QueryRow(ctx, "select digest from levada_dev.migration where file = $1", file).Scan(&known); {
	case err == nil && known == digest:
		return false, nil
	case err == nil:
		return false, fmt.Errorf("%s has changed since it was run: to make the database afresh, without its rows, "+
			"run levada dev --reset", file)
	case !errors.Is(err, pgx.ErrNoRows):
		return false, err
	}
	if text, err = textfile.Read(file); err != nil {
		return false, err
	}
	sql := psqlGuard.ReplaceAllString(downPart.ReplaceAllString(string(text), "$2"), "")
	if _, err := conn.Exec(ctx, sql); err != nil {
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Position > 0 {
			before := []rune(sql)[:failure.Position-1]
			file = fmt.Sprintf("%s:%d", file, 1+strings.Count(string(before), "\n"))
		}
		return false, fmt.Errorf("%s: %w", file, err)
	}
	if _, err := conn.Exec(ctx, "insert into levada_dev.migration values ($1, $2)", file, digest); err != nil {
		return false, err
	}
	_, err = conn.Exec(ctx, "commit")
	return true, err
}
