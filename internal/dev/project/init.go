package project

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/template"

	"github.com/levada-sync/levada/internal/dev/typescript"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
)

// DocsURL is where the documents are, for readers who have no checkout.
const DocsURL = "https://github.com/levada-sync/levada/blob/main/docs"

//go:embed templates
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"quote": typescript.Quote, "property": typescript.Property, "member": typescript.Member,
}).ParseFS(templateFiles, "templates/*"))

// The modules that Init writes. The first is generated, and the others are the developer's to edit.
const (
	typesModule, rulesModule, queriesModule = "schema.ts", "rules.ts", "queries.ts"
	mutatorsModule, clientModule            = "mutators.ts", "levada.ts"
)

var (
	// bookkeeping matches the tables of migration tools: Prisma, Drizzle, Knex, Kysely, Rails, Django, Flyway and others.
	bookkeeping = regexp.MustCompile(`(?i)migrations?(_lock)?$|^(ar_internal_metadata|alembic_version|flyway_schema_history|` +
		`goose_db_version|SequelizeMeta|databasechangelog(lock)?|__EFMigrationsHistory)$`)
	// credential matches the columns that no client should get by an oversight.
	credential = regexp.MustCompile(`(?i)passw(or)?d|(secret|token|api_?key|private_?key)(_?(hash|digest))?$`)
	// owner matches the columns that usually have the id of the user whose row it is. A customer is seldom who signs in.
	owner = regexp.MustCompile(`(?i)^((user|owner|author|person|creator)_?id|owner|created_?by)$`)
	// users matches the tables whose own key usually says that.
	users = regexp.MustCompile(`(?i)^(users?|person|people|profiles?)$`)
)

// quiet is the logger of this package's looks at Postgres. The node gives the same warnings, and only once.
var quiet = slog.New(slog.DiscardHandler)

// InitOptions are the choices for a new project.
type InitOptions struct {
	Upstream       string   // the database to read
	SQL            string   // what Upstream was made from, if it is a private one
	Drizzle        string   // a module with Drizzle tables, whose names the project follows
	Tables         []string // by default all in the schema public that can be synced
	Dir            string   // for the modules; by default src, or src/levada if one of their names is taken there
	Listen, Tokens string   // the addresses at which the client will find levada dev
}

// table is a table that the new project syncs.
type table struct {
	Name    string
	AppName string // what the modules call it
	Columns []string
	Exclude []string
	Owner   string // a column for the example of a rule, or ""
}

// Init makes the working directory a project, and says what it did. In Postgres it installs only the event triggers,
// and it writes no file unless it can write all of them.
func Init(ctx context.Context, o InitOptions, out io.Writer) error {
	dir, err := chooseDir(o.Dir)
	if err != nil {
		return err
	}
	db, err := pg.New(o.Upstream, nil, quiet)
	if err != nil {
		return err
	}
	candidates, err := inspect.Survey(ctx, db, o.Tables)
	if err != nil {
		return err
	}
	tables, notes := chooseTables(candidates, len(o.Tables) > 0)
	if len(tables) == 0 || len(tables) < len(o.Tables) {
		return errors.New(strings.Join(append([]string{
			"there is nothing to sync yet: run your migrations, or name tables of another schema, as in --tables billing.plan",
		}, notes...), "\n  "))
	}
	triggered, err := install.TrySetup(ctx, db)
	if err != nil {
		return err
	}
	files, err := render(ctx, o, dir, tables, !triggered)
	if err != nil {
		return err
	}
	for name, text := range files {
		if _, err := update(name, text); err != nil {
			return err
		}
	}
	if err := ignoreInGit(DataDir + "/"); err != nil {
		return err
	}
	if standbys, err := install.Standbys(ctx, db, nil); err == nil { // levada doctor reports a failure
		for _, need := range inspect.NeedsOf(standbys) {
			notes = append(notes, need.String())
		}
	}
	for _, note := range append(notes, adviseOnPositions(ctx, o.Upstream, tables)...) {
		fmt.Fprintln(out, note)
	}
	return templates.ExecuteTemplate(out, "done.txt.tmpl",
		map[string]any{"Dir": dir, "Poll": !triggered, "Private": o.SQL != "", "Tables": tables, "Problem": install.CheckServer(ctx, db)})
}

func chooseDir(given string) (string, error) {
	if exists(ConfigFile) {
		return "", fmt.Errorf("there is a %s here already: run levada dev, or delete it to start afresh", ConfigFile)
	}
	choices := []string{"levada"}
	if given != "" {
		choices = []string{path.Clean(filepath.ToSlash(given))}
	} else if exists("src") {
		choices = []string{"src", "src/levada"}
	}
	for _, dir := range choices {
		taken := func(module string) bool { return exists(path.Join(dir, module)) }
		if !slices.ContainsFunc([]string{typesModule, rulesModule, queriesModule, mutatorsModule, clientModule}, taken) {
			return dir, nil
		}
	}
	return "", fmt.Errorf("%s already has a %s, %s, %s, %s or %s: choose another folder with --dir",
		choices[len(choices)-1], typesModule, rulesModule, queriesModule, mutatorsModule, clientModule)
}

// chooseTables returns what to sync, and a sentence for each table or column that it leaves out.
func chooseTables(candidates []inspect.Candidate, named bool) (tables []table, notes []string) {
	for _, c := range candidates {
		if !named && bookkeeping.MatchString(c.Name) {
			continue
		}
		if c.Problem != "" {
			notes = append(notes, fmt.Sprintf("Left out %s: %s", c.Name, c.Problem))
			continue
		}
		t := table{Name: c.Name, Exclude: c.LeftOut}
		for _, column := range c.LeftOut {
			notes = append(notes, fmt.Sprintf("Left out %s.%s, which Levada cannot sync.", c.Name, column))
		}
		for _, column := range slices.Concat(c.Columns, c.Waiting) {
			if credential.MatchString(column) && !slices.Contains(c.Key, column) {
				notes = append(notes, fmt.Sprintf("Left out %s.%s, which looks like a secret.", c.Name, column))
				t.Exclude = append(t.Exclude, column)
			} else if slices.Contains(c.Waiting, column) {
				notes = append(notes, fmt.Sprintf("Left out %s.%s, which this database does not sync yet.", c.Name, column))
			} else {
				t.Columns = append(t.Columns, column)
			}
		}
		if i := slices.IndexFunc(t.Columns, owner.MatchString); i >= 0 {
			t.Owner = t.Columns[i]
		}
		if users.MatchString(c.Name) && len(c.Key) == 1 {
			t.Owner = c.Key[0]
		}
		tables = append(tables, t)
	}
	return tables, notes
}

func asSynced(tables []table) (synced []pg.Table) {
	for _, t := range tables {
		synced = append(synced, pg.Table{Name: t.Name, Columns: t.Columns, Exclude: t.Exclude, LevadaOrder: true})
	}
	return synced
}

// adviseOnPositions says nothing if it fails, since levada doctor gives the same advice.
func adviseOnPositions(ctx context.Context, url string, tables []table) (notes []string) {
	db, err := pg.New(url, asSynced(tables), quiet)
	if err != nil {
		return nil
	}
	catalog, err := inspect.Describe(ctx, db)
	if err != nil {
		return nil
	}
	positions, _ := inspect.Positions(ctx, db, catalog.Schema)
	for _, p := range positions {
		notes = append(notes, p.String()+".")
	}
	return notes
}

// render returns the text of each of the project's files, by path.
func render(ctx context.Context, o InitOptions, dir string, tables []table, poll bool) (map[string][]byte, error) {
	names, err := ReadDrizzle(ctx, config.Project{Drizzle: o.Drizzle, Types: path.Join(dir, typesModule)}, nil)
	if err != nil {
		return nil, err
	}
	for i, t := range tables {
		tables[i].AppName, tables[i].Owner = names.Table(t.Name), names.Column(t.Name, t.Owner)
	}
	types, err := Describe(ctx, o.Upstream, asSynced(tables), names, "")
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{path.Join(dir, typesModule): types}
	data := map[string]any{
		"Dir": dir, "Tables": tables, "SQL": o.SQL, "Drizzle": o.Drizzle, "Listen": o.Listen, "Tokens": o.Tokens,
		"Poll": poll, "Docs": DocsURL, "Extension": importExtension(),
	}
	in := func(module string) string { return path.Join(dir, module) }
	for _, file := range []string{ConfigFile, in(rulesModule), in(queriesModule), in(mutatorsModule), in(clientModule)} {
		var text bytes.Buffer
		if err := templates.ExecuteTemplate(&text, path.Base(file)+".tmpl", data); err != nil {
			return nil, err
		}
		files[file] = text.Bytes()
	}
	return files, nil
}

// ReadDrizzle returns nil for a project that does not follow a Drizzle schema.
func ReadDrizzle(ctx context.Context, p config.Project, read func(path string)) (*typescript.Drizzle, error) {
	if p.Drizzle == "" {
		return nil, nil
	}
	return typescript.ReadDrizzle(ctx, p.Drizzle, p.Types, read)
}

// Describe returns the TypeScript types of some tables, which are to replace the file at path, if there is one.
func Describe(ctx context.Context, url string, tables []pg.Table, names *typescript.Drizzle, path string) ([]byte, error) {
	catalog, err := ReadCatalog(ctx, url, tables)
	if err != nil {
		return nil, err
	}
	return typesOf(catalog, names, path)
}

func typesOf(catalog *inspect.Catalog, names *typescript.Drizzle, path string) ([]byte, error) {
	earlier, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return typescript.Schema(catalog, names, earlier)
}

// ReadCatalog describes the tables as Postgres has them now.
func ReadCatalog(ctx context.Context, url string, tables []pg.Table) (*inspect.Catalog, error) {
	db, err := pg.New(url, tables, quiet)
	if err != nil {
		return nil, err
	}
	return inspect.Describe(ctx, db)
}

var (
	importsTypeScript = regexp.MustCompile(`(?m)^[^/\n]*"(allowImportingTsExtensions|rewriteRelativeImportExtensions)":\s*true`)
	resolvesAsNode    = regexp.MustCompile(`(?im)^[^/\n]*"module(Resolution)?":\s*"node(next|\d\d)"`)
)

// importExtension returns the ending that the project's compiler wants on a relative import. No ending suits them all.
// The compiler's settings may have comments, so they are searched and not parsed.
func importExtension() string {
	var settings []byte
	for _, file := range []string{"tsconfig.json", "tsconfig.app.json"} {
		text, _ := os.ReadFile(file) // most projects have only one
		settings = append(settings, text...)
	}
	switch {
	case importsTypeScript.Match(settings):
		return ".ts"
	case resolvesAsNode.Match(settings):
		return ".js"
	}
	return ""
}
