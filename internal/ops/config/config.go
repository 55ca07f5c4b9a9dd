// Package config reads the configuration file of docs/configuration.md.
//
// Every mistake is reported with its line and its fix, and nothing in the file is silently ignored.
// A Config never changes once it is read, and any goroutine may use it.
package config

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/engine"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/sys/textfile"
	"github.com/levada-sync/levada/internal/write"
	"github.com/levada-sync/levada/internal/write/ledger"
)

const (
	defaultGraceS   = 30
	longestGraceS   = 24 * 60 * 60
	longestRecordsS = 365 * 24 * 60 * 60
	shortestLedgerS = 10 * 60 // far longer than any write takes
	leastRecordsMiB = 16
	mostRecordsMiB  = 1 << 20
)

// Config is what all the processes of one installation share.
type Config struct {
	Auth       auth.Config                `json:"auth"`
	Tables     map[string]Table           `json:"tables"`
	TextOrder  string                     `json:"text_order"` // postgresOrder, which is the default, or levadaOrder
	Rules      json.RawMessage            `json:"rules"`
	Queries    map[string]json.RawMessage `json:"queries"` // the declared ones; nil if the file has no such setting
	GraceS     float64                    `json:"grace_s"`
	RecordsS   float64                    `json:"records_s"`   // how long a record outlives its last change; zero for the default
	RecordsMiB int64                      `json:"records_mib"` // the most that their table takes; zero for the default
	LedgerS    float64                    `json:"ledger_s"`    // how long a ledger row outlives its last write; zero for the default
	Budget     engine.Budget              `json:"budget"`
	Limits     gateway.Limits             `json:"limits"`
	Mutators   Mutators                   `json:"mutators"`
	Project    Project                    `json:"project"`

	// ApplyAfterRestore is true, or a list of tables and mutators. Their queued writes run after a restore, and so need no
	// person to retry them. It is off because such a write can reach another row if it has an id that Postgres gives out
	// again. Turn it on for what has only uuids. See journal/2020-postgres-holds-a-write-inside-its-claim.md.
	ApplyAfterRestore json.RawMessage `json:"apply_after_restore"`

	// FailoverMayLoseWrites chooses availability: commits are delivered without waiting for an asynchronous standby.
	// Sync then goes on while a standby is away, and a commit is spared the standby's flush and a query, which are at
	// least 2 ms apart; the gain under load was not measured. It is off because a failover can then take back a write
	// that was reported saved. Turn it on if you would rather lose those writes than stall. See
	// journal/bugs/U15-failover-took-back-a-saved-write.md and journal/bugs/P32-promoting-the-standby-that-is-behind.md.
	FailoverMayLoseWrites bool `json:"failover_may_lose_writes"`

	// PollForMigrations lets Levada be installed without event triggers, and so gains the providers that have none. It is
	// off because polling backfills every new column, delays commits by about 3 ms, and can misplace a migration among
	// the commits around it. Turn it on only if nobody can run levada setup. See journal/0930-event-triggers-by-default.md.
	PollForMigrations bool `json:"poll_for_migrations"`

	// AllColumns is the flag --all-columns. It lets a database take up a table that has no list, with every column that the
	// table then has, which spares a throwaway database the lists. It is off because a secret column that waits in another
	// database would be sent. See journal/bugs/N12-a-new-database-sent-a-column-that-waits.md.
	AllColumns bool `json:"-"`

	file *file
}

// The values of text_order, which decides about the columns that Postgres does not order by bytes.
//
// levadaOrder gains sorted lists on such columns, as under en_US.UTF-8 or any collation of ICU; it has no measured
// gain in speed. It is off because the answer is then not Postgres's: 69 of 71 pages of song titles differed. Turn it
// on if a list need not have the order of the same SQL, as levada init does. A table's byte_order is the same choice
// for one column, and suits text that people do not read. See
// journal/bugs/Q4-text-order-ignores-the-columns-collation.md.
const (
	postgresOrder = "postgres" // a query that depends on that order is refused
	levadaOrder   = "levada"   // it is answered in Levada's order
)

// Table says how much of a table is synced.
type Table struct {
	Columns   []string     `json:"columns"`
	Exclude   []string     `json:"exclude"`    // columns that are not synced
	ByteOrder []string     `json:"byte_order"` // text columns that are ordered by their bytes, whatever their collation
	Indexes   [][][]string `json:"indexes"`    // each a list of [column, direction]

	// SyncNewColumns syncs a column as soon as a migration adds it. That spares you levada columns sync and an apply, and
	// spares the nodes a backfill if the column's default is a constant. It is off because a secret that a migration adds
	// then goes to everybody who may read the row. Turn it on for a table that will never hold one. See
	// journal/0915-a-column-is-synced-only-if-named.md.
	SyncNewColumns bool `json:"sync_new_columns"`
}

// Mutators is the app's backend for named mutators.
type Mutators struct {
	URL    string `json:"url"`
	Secret string `json:"secret"`
}

// Project says where an app keeps the files that levada dev reads and writes. Nodes ignore it.
type Project struct {
	Types   string   `json:"types"`   // the module that has the tables' TypeScript types
	Modules []string `json:"modules"` // those that export rules and queries
	SQL     string   `json:"sql"`     // a file, or a folder of migrations, from which to make a private database
	Drizzle string   `json:"drizzle"` // a module with Drizzle tables, whose names and types the generated module follows
}

// Load reads a file.
func Load(path string) (*Config, error) { return load(path, os.LookupEnv) }

// LoadWithoutSecrets reads a file for its tables and rules. What the file takes from the environment is made up.
func LoadWithoutSecrets(path string) (*Config, error) { return load(path, nil) }

func load(path string, lookupEnv func(string) (string, bool)) (*Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w: give --config a file such as %s", err, example)
	}
	return Parse(path, text, lookupEnv)
}

const example = `{"auth": {"secret": "…"}, "tables": {"todo": {}}, "rules": {"todo": {"read": true}}}`

// Parse reads the text of a file, and finds every mistake that shows without a database.
func Parse(name string, text []byte, lookupEnv func(string) (string, bool)) (*Config, error) {
	c := &Config{GraceS: defaultGraceS, file: &file{name: name, text: text}}
	if err := c.file.decode(c); err != nil {
		return nil, err
	}
	mistakes := []error{
		c.expand("auth.secret", &c.Auth.Secret, lookupEnv),
		c.expand("auth.jwks_url", &c.Auth.JWKSURL, lookupEnv),
		c.expand("auth.issuer", &c.Auth.Issuer, lookupEnv),
		c.expand("auth.audience", &c.Auth.Audience, lookupEnv),
		c.expand("mutators.url", &c.Mutators.URL, lookupEnv),
		c.expand("mutators.secret", &c.Mutators.Secret, lookupEnv),
	}
	for i := range c.Auth.OtherSecrets {
		mistakes = append(mistakes, c.expand(otherSecret(i), &c.Auth.OtherSecrets[i], lookupEnv))
	}
	if err := errors.Join(mistakes...); err != nil {
		return nil, err
	}
	if err := errors.Join(c.checkAuth(), c.checkTables(), c.checkTextOrder(), c.checkQueries(), c.checkMutators(),
		c.checkSafeWrites(), c.checkBounds()); err != nil {
		return nil, err
	}
	return c, nil
}

// Variable matches ${NAME}, by which a file can be committed without its secrets and hosts.
var Variable = regexp.MustCompile(`\$\{([^{}"]*)\}`)

// expand replaces each Variable in a value. Without lookupEnv, it makes up a value that has any.
func (c *Config) expand(path string, value *string, lookupEnv func(string) (string, bool)) (err error) {
	if lookupEnv == nil && Variable.MatchString(*value) {
		*value = "https://unset.invalid"
	}
	*value = Variable.ReplaceAllStringFunc(*value, func(reference string) string {
		name := Variable.FindStringSubmatch(reference)[1]
		found, _ := lookupEnv(name)
		if found == "" {
			err = c.file.mistake(path, "set the environment variable %s", name)
		}
		return found
	})
	return err
}

func (c *Config) checkAuth() error {
	if (c.Auth.Secret == "") == (c.Auth.JWKSURL == "") {
		return c.file.mistake("auth", `give either "secret", for HS256 tokens, or "jwks_url"`)
	}
	if len(c.Auth.OtherSecrets) > 0 && c.Auth.Secret == "" {
		return c.file.mistake("auth.other_secrets", `these go with "secret", and not with "jwks_url"`)
	}
	if i := slices.Index(c.Auth.OtherSecrets, ""); i >= 0 {
		return c.file.mistake(otherSecret(i), "anyone could sign with an empty secret: take it out")
	}
	return c.checkURL("auth.jwks_url", c.Auth.JWKSURL)
}

func otherSecret(i int) string { return fmt.Sprintf("auth.other_secrets.%d", i) }

func (c *Config) checkTextOrder() error {
	if c.TextOrder != "" && c.TextOrder != postgresOrder && c.TextOrder != levadaOrder {
		return c.file.mistake("text_order", "give %q or %q", postgresOrder, levadaOrder)
	}
	return nil
}

func (c *Config) checkMutators() error {
	if (c.Mutators.URL == "") != (c.Mutators.Secret == "") {
		return c.file.mistake("mutators", `give both "url" and "secret"`)
	}
	return c.checkURL("mutators.url", c.Mutators.URL)
}

// SafeWrites returns what "apply_after_restore" names.
func (c *Config) SafeWrites() (safe write.SafeWrites) {
	_ = json.Unmarshal(c.ApplyAfterRestore, &safe.All) // checkSafeWrites has made sure that it is one of the two
	_ = json.Unmarshal(c.ApplyAfterRestore, &safe.Names)
	return safe
}

func (c *Config) checkSafeWrites() error {
	if text := c.ApplyAfterRestore; text != nil && json.Unmarshal(text, new(bool)) != nil && json.Unmarshal(text, new([]string)) != nil {
		return c.file.mistake("apply_after_restore", "give true, or a list of tables and mutators")
	}
	for i, name := range c.SafeWrites().Names {
		if _, synced := c.Tables[name]; !synced && (c.Mutators.URL == "" || name == "") {
			return c.file.mistake(fmt.Sprintf("apply_after_restore.%d", i), `name one of the "tables", or a mutator if there are "mutators"`)
		}
	}
	return nil
}

func (c *Config) checkURL(path, text string) error {
	if text == "" {
		return nil
	}
	if text != strings.TrimSpace(text) {
		return c.file.mistake(path, "take out the spaces around the URL")
	}
	if u, err := url.Parse(text); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return c.file.mistake(path, "give a whole URL, starting with https:// or http://")
	}
	return nil
}

func (c *Config) checkBounds() error {
	if c.RecordsS != 0 && (c.RecordsS < 1 || c.RecordsS > longestRecordsS) {
		return c.file.mistake("records_s", "give from 1 to %d seconds", longestRecordsS)
	}
	if c.RecordsMiB != 0 && (c.RecordsMiB < leastRecordsMiB || c.RecordsMiB > mostRecordsMiB) {
		return c.file.mistake("records_mib", "give from %d to %d", leastRecordsMiB, mostRecordsMiB)
	}
	if longest := ledger.LongestRetention.Seconds(); c.LedgerS != 0 && (c.LedgerS < shortestLedgerS || c.LedgerS > longest) {
		return c.file.mistake("ledger_s", "give from %d to %.0f seconds", shortestLedgerS, longest)
	}
	if c.Limits.RunsPerMinute < 0 {
		return c.file.mistake("limits.runs_per_minute", "give 1 or more")
	}
	if c.GraceS > longestGraceS {
		return c.file.mistake("grace_s", "give at most %d seconds", longestGraceS)
	}
	return nil
}

func (c *Config) checkTables() error {
	if len(c.Tables) == 0 {
		return c.file.mistake("tables", `list the tables to sync, such as {"todo": {}}`)
	}
	var mistakes []error
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		path, t := "tables."+name, c.Tables[name]
		if strings.HasPrefix(name, "levada.") {
			mistakes = append(mistakes, c.file.mistake(path, "Levada's own tables cannot be synced: take it out"))
		}
		if t.Columns != nil && len(t.Columns) == 0 {
			mistakes = append(mistakes, c.file.mistake(path+".columns", "list some, or leave this out to sync those that the table has now"))
		}
		if t.Columns != nil && t.SyncNewColumns {
			mistakes = append(mistakes, c.file.mistake(path+".sync_new_columns",
				`this syncs every column that "exclude" does not name: give either this or "columns"`))
		}
		for _, column := range t.Exclude {
			if slices.Contains(t.Columns, column) {
				mistakes = append(mistakes, c.file.mistake(path+".exclude", `%q is under "columns" too: keep one`, column))
			}
		}
		for i, index := range t.Indexes {
			if len(index) == 0 || slices.ContainsFunc(index, badSort) {
				mistakes = append(mistakes, c.file.mistake(fmt.Sprintf("%s.indexes.%d", path, i),
					`write an index like [["project_id", "asc"], ["updated_at", "desc"]]`))
			}
		}
	}
	return errors.Join(mistakes...)
}

// checkQueries makes sure that each declaration has a table to be stored with.
func (c *Config) checkQueries() error {
	var mistakes []error
	for _, name := range slices.Sorted(maps.Keys(c.Queries)) {
		if _, synced := c.Tables[rootTable(c.Queries[name])]; !synced {
			mistakes = append(mistakes, c.file.mistake("queries."+name+".from", "name one of the configuration's tables"))
		}
	}
	return errors.Join(mistakes...)
}

func rootTable(declaration json.RawMessage) string {
	var root struct{ From string }
	_ = json.Unmarshal(declaration, &root) // a malformed declaration has no table
	return root.From
}

// Declared returns the declared queries, and the mistakes in them that only the schema shows.
func (c *Config) Declared(schema *row.Schema) (*declare.Set, error) {
	text, _ := json.Marshal(c.Queries) // they came out of JSON
	return declare.Parse(schema, text)
}

func badSort(sort []string) bool {
	return len(sort) != 1 && (len(sort) != 2 || sort[1] != "asc" && sort[1] != "desc")
}

// CheckRules finds the mistakes in the rules and the declared queries that only the schema shows.
func (c *Config) CheckRules(schema *row.Schema) error {
	_, err := permit.ParseRules(schema, c.Rules)
	if err == nil {
		_, err = c.Declared(schema)
	}
	if err == nil {
		return nil
	}
	path, _, _ := strings.Cut(err.Error(), ":")
	return fmt.Errorf("%s: %w", c.file.place(c.file.offset(path)), err)
}

// Digest tells whether two processes were given the same file and the same secrets. A URL that comes from the
// environment is left out, since each node may have its own way to a service.
func (c *Config) Digest() string {
	signing := strings.Join(append([]string{c.Auth.Secret}, c.Auth.OtherSecrets...), "\x00")
	return fmt.Sprintf("%.3x", sha256.Sum256(fmt.Appendf(nil, "%q %q %s", signing, c.Mutators.Secret, c.file.text)))
}

// Grace is how long a closed query stays synced. It is never zero, which others take to mean their default.
func (c *Config) Grace() time.Duration {
	return max(time.Duration(c.GraceS*float64(time.Second)), time.Millisecond)
}

// UpstreamTables returns the tables to sync, with their rules and declared queries.
func (c *Config) UpstreamTables() []pg.Table {
	var tables []pg.Table
	var rules map[string]json.RawMessage
	_ = json.Unmarshal(c.Rules, &rules) // CheckRules judges their form
	for name, t := range c.Tables {
		table := pg.Table{Name: name, Columns: t.Columns, Exclude: t.Exclude, ByteOrder: t.ByteOrder, Rules: rules[name]}
		table.LevadaOrder, table.SyncNewColumns = c.TextOrder == levadaOrder, t.SyncNewColumns
		table.Unnamed = len(t.Columns) == 0 && !t.SyncNewColumns && !c.AllColumns
		table.PostgresOrder = c.TextOrder == postgresOrder
		table.Queries = maps.Clone(c.Queries)
		maps.DeleteFunc(table.Queries, func(_ string, q json.RawMessage) bool { return rootTable(q) != name })
		for _, index := range t.Indexes {
			var sorts []pg.Sort
			for _, sort := range index {
				sorts = append(sorts, pg.Sort{Column: sort[0], Desc: len(sort) == 2 && sort[1] == "desc"})
			}
			table.Indexes = append(table.Indexes, sorts)
		}
		tables = append(tables, table)
	}
	return tables
}
