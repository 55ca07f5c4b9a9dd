package project

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

// SecretsFile is where Vite, Next.js and others keep the variables that belong to one developer's machine.
const SecretsFile = ".env.local"

// Env is the process's environment, over .env.local, over .env: the variables that the app's own server would see.
type Env map[string]variable

// variable has a value, or else the reason why tools would read its line differently.
type variable struct {
	value   string
	unclear error
}

// ReadEnv reads the files of the working directory. It does not change the process's environment.
func ReadEnv() (Env, error) {
	env := Env{}
	for _, file := range []string{".env", SecretsFile} {
		text, err := textfile.Read(file)
		if err != nil && !os.IsNotExist(err) && !errors.Is(err, syscall.EISDIR) { // .env may be a Python environment
			return nil, err
		}
		maps.Copy(env, parseEnv(file, string(text), env))
	}
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		env[name] = variable{value: value}
	}
	return env, nil
}

// Add takes from a later reading the variables that had no value.
func (e Env) Add(later Env) {
	maps.DeleteFunc(e, func(_ string, v variable) bool { return v.value == "" })
	for name, v := range later {
		if e[name].value == "" {
			e[name] = v
		}
	}
}

// Lookup is like os.LookupEnv. It does not find a variable that is unclear.
func (e Env) Lookup(name string) (string, bool) {
	v, found := e[name]
	return v.value, found && v.unclear == nil
}

// DatabaseURL returns the URL of the app's Postgres, or "". The names are those that ORMs and hosts use. The first two
// name a direct connection where DATABASE_URL leads through a pooler, which cannot carry replication.
func (e Env) DatabaseURL() (string, error) {
	for _, name := range []string{"DIRECT_URL", "DATABASE_URL_UNPOOLED", "DATABASE_URL"} {
		if v := e[name]; v.value != "" || v.unclear != nil {
			return v.value, v.unclear
		}
	}
	return "", nil
}

// wholeVariable matches a JSON string that is nothing but a variable.
var wholeVariable = regexp.MustCompile(`"` + config.Variable.String() + `"`)

// Check fails if the text of a configuration names a variable that is unclear.
func (e Env) Check(configText []byte) error {
	for _, match := range config.Variable.FindAllSubmatch(configText, -1) {
		if err := e[string(match[1])].unclear; err != nil {
			return err
		}
	}
	return nil
}

// Used returns, as NAME=VALUE, the variables that the text of a configuration names.
func (e Env) Used(configText []byte) (entries []string) {
	for _, match := range config.Variable.FindAllSubmatch(configText, -1) {
		entries = append(entries, string(match[1])+"="+e[string(match[1])].value)
	}
	return entries
}

// DrawSecrets gives a random value to each secret that the configuration takes from a variable that is not set. It returns
// the variables' names.
func (e Env) DrawSecrets(configText []byte) (names []string) {
	var file struct {
		Auth, Mutators struct{ Secret json.RawMessage }
	}
	_ = json.Unmarshal(configText, &file) // a malformed file has no secrets, and config.Parse says what is wrong
	for _, secret := range [][]byte{file.Auth.Secret, file.Mutators.Secret} {
		match := wholeVariable.FindSubmatch(secret)
		if match == nil || e[string(match[1])] != (variable{}) {
			continue
		}
		name, random := string(match[1]), make([]byte, 32)
		rand.Read(random)
		e[name], names = variable{value: hex.EncodeToString(random)}, append(names, name)
	}
	return names
}

// MakeSecrets is DrawSecrets, and keeps the values in SecretsFile, where the app's backend finds them too.
func (e Env) MakeSecrets(configText []byte) (names []string, err error) {
	names = e.DrawSecrets(configText)
	for _, name := range names {
		if err := ignoreInGit(SecretsFile); err != nil {
			return nil, err
		}
		if err := appendLine(SecretsFile, name+"="+e[name].value, 0o600); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// LoadConfig reads a configuration, with the secrets of ReadEnv.
func LoadConfig(configFile string) (*config.Config, error) {
	env, err := ReadEnv()
	if err != nil {
		return nil, err
	}
	text, err := textfile.Read(configFile)
	if err != nil {
		return nil, err
	}
	if err := env.Check(text); err != nil {
		return nil, err
	}
	return config.Parse(configFile, text, env.Lookup)
}

// ignoreInGit adds a name to .gitignore, unless a pattern there covers it.
func ignoreInGit(name string) error {
	text, _ := os.ReadFile(".gitignore") // appendLine reports any trouble
	for line := range strings.Lines(string(text)) {
		if covered, _ := filepath.Match(strings.Trim(line, "/ \r\n"), strings.Trim(name, "/")); covered {
			return nil
		}
	}
	return appendLine(".gitignore", name, 0o644)
}
