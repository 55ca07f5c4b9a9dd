package typescript

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/evanw/esbuild/pkg/api"
)

// Declarations are what an app's modules export: under "queries" and "rules", the JSON for each name or table.
type Declarations map[string]map[string]json.RawMessage

// printDescription is the end of a program that writes what its function describe makes of one module's exports. It writes
// to a file, and not to its output, where the module may print what it likes. It exits by itself, since the module may have
// left a timer or a socket open. Of an error's stack it shows only the app's own files.
const printDescription = `
try {
  require("node:fs").writeFileSync(%s, JSON.stringify(describe(require(%s))));
} catch (error) {
  const notTheApp = /^ +at .*(node:|node_modules|levada-declare-).*\n?/gm;
  console.error(String(error?.stack ?? error).replace(notTheApp, "").trim());
  process.exit(1);
}
process.exit(0);`

const describeDeclarations = `const describe = ({ queries, rules }) => ({ queries, rules });`

// Evaluate runs each module with Node, and merges what they export. It calls read, if that is not nil, with each file
// that the modules import, as far as it gets.
func Evaluate(ctx context.Context, modules []string, read func(path string)) (Declarations, error) {
	all := Declarations{}
	for _, module := range modules {
		exported, err := evaluate(ctx, module, read)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", module, err)
		}
		for setting, entries := range exported {
			for name := range entries {
				if all[setting][name] != nil {
					return nil, fmt.Errorf("%s: %s.%s is also in an earlier module: keep one", module, setting, name)
				}
			}
			maps.Copy(entries, all[setting])
			all[setting] = entries
		}
	}
	return all, nil
}

// observe returns a plugin that tells read of each file just before the bundler reads it.
func observe(read func(path string)) []api.Plugin {
	if read == nil {
		return nil
	}
	var oneAtATime sync.Mutex
	return []api.Plugin{{Name: "observe", Setup: func(build api.PluginBuild) {
		build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: "file"}, func(file api.OnLoadArgs) (api.OnLoadResult, error) {
			oneAtATime.Lock()
			defer oneAtATime.Unlock()
			read(file.Path)
			return api.OnLoadResult{}, nil
		})
	}}}
}

// run runs a module with Node, and returns as JSON what a script's function describe makes of its exports.
func run(ctx context.Context, module, script string, read func(path string)) ([]byte, error) {
	path, err := filepath.Abs(module)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "levada-declare-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	program, output := filepath.Join(dir, "program.cjs"), filepath.Join(dir, "description.json")
	built := api.Build(api.BuildOptions{
		Stdin: &api.StdinOptions{
			Contents: script + fmt.Sprintf(printDescription, Quote(output), Quote(path)), ResolveDir: filepath.Dir(path),
		},
		Bundle: true, Platform: api.PlatformNode, Format: api.FormatCommonJS,
		Sourcemap: api.SourceMapInline, Outfile: program, Write: true, Plugins: observe(read),
	})
	if len(built.Errors) > 0 {
		messages := api.FormatMessages(built.Errors, api.FormatMessagesOptions{Kind: api.ErrorMessage})
		return nil, fmt.Errorf("it does not compile:\n%s", strings.Join(messages, ""))
	}
	said, err := exec.CommandContext(ctx, "node", "--enable-source-maps", program).CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		return nil, fmt.Errorf("%w: install Node, or write the queries and rules as JSON", err)
	} else if err != nil {
		return nil, fmt.Errorf("it failed when Levada ran it with Node, where there is no browser:\n%s", said)
	}
	return os.ReadFile(output)
}

func evaluate(ctx context.Context, module string, read func(path string)) (Declarations, error) {
	text, err := run(ctx, module, describeDeclarations, read)
	if err != nil {
		return nil, err
	}
	var exported Declarations
	if json.Unmarshal(text, &exported) != nil || exported["queries"] == nil && exported["rules"] == nil {
		return nil, errors.New("export const queries = defineQueries(…), or const rules = defineRules(…), or both")
	}
	maps.DeleteFunc(exported, func(_ string, entries map[string]json.RawMessage) bool { return entries == nil })
	return exported, nil
}

// WriteInto returns the text of a configuration with these settings replaced or added, and every other byte kept.
// Each query and each table's rules get one line, so that a change shows well in a review. If only the layout would
// change, the text is returned as it is, since the app's formatter may lay the file out as it likes.
func (d Declarations) WriteInto(original []byte) ([]byte, error) {
	config := original
	for _, setting := range slices.Sorted(maps.Keys(d)) {
		var lines []string
		for _, name := range slices.Sorted(maps.Keys(d[setting])) {
			lines = append(lines, fmt.Sprintf("\n    %s: %s", Quote(name), d[setting][name]))
		}
		var err error
		if config, err = setField(config, setting, "{"+strings.Join(lines, ",")+"\n  }"); err != nil {
			return nil, fmt.Errorf("it must be a JSON object: %w", err)
		}
	}
	if bytes.Equal(compact(config), compact(original)) {
		return original, nil
	}
	return config, nil
}

func compact(text []byte) []byte {
	var out bytes.Buffer
	_ = json.Compact(&out, text) // setField has found it to be JSON
	return out.Bytes()
}

func setField(object []byte, name, value string) ([]byte, error) {
	if err := json.Unmarshal(object, new(map[string]json.RawMessage)); err != nil {
		return nil, err
	}
	// The object is well formed, so none of the decoder's calls can fail.
	tokens := json.NewDecoder(bytes.NewReader(object))
	_, _ = tokens.Token()
	end, comma := tokens.InputOffset(), ""
	for tokens.More() {
		key, _ := tokens.Token()
		var old json.RawMessage
		_ = tokens.Decode(&old)
		if end, comma = tokens.InputOffset(), ","; key == name {
			return slices.Concat(object[:int(end)-len(old)], []byte(value), object[end:]), nil
		}
	}
	return slices.Concat(object[:end], fmt.Appendf(nil, "%s\n  %q: %s", comma, name, value), object[end:]), nil
}
