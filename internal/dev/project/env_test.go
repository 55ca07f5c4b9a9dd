package project

import (
	"os"
	"strings"
	"testing"
)

func inFolderWith(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEnvFilesAsPeopleWriteThem(t *testing.T) {
	t.Setenv("FROM_SHELL", "shell")
	for text, want := range map[string]string{
		"\ufeffV=a\r\n":                     "a",
		"\xff\xfeV\x00=\x00a\x00":           "a",
		"VERBOSE\nmaps-key=b\nexport V = a": "a",
		"V=\"a b\" # why":                   "a b",
		"\u00a0V=a":                         "a",
		"V='pa$$w$ORD$'":                    "pa$$w$ORD$",
		"V=a$-$$ # b # c":                   "a$-$$",
		"V=\"a\r\nb\\nc\"":                  "a\nb\nc",
		`V="a\$FROM_SHELL"`:                 "a$FROM_SHELL",
		"V='${FROM_SHELL}'":                 "${FROM_SHELL}",

		"// note\nFROM=\"App\" <a@b>\nV=a\nB=`1\nV=2`": "a",

		"own=a\nV=$own/${FROM_SHELL}/${FROM_FILE}/${NEVER_SET:-b}": "a/shell/file/b",
		"FROM_FILE=local\nV=${FROM_FILE}":                          "local",
	} {
		inFolderWith(t, map[string]string{".env": "FROM_FILE=file", SecretsFile: text})
		if env, err := ReadEnv(); err != nil || env["V"] != (variable{value: want}) {
			t.Errorf("%q gave %v, %v", text, env["V"], err)
		}
	}
}

func TestAnUnclearLineIsNamedAndNotShown(t *testing.T) {
	t.Setenv("A", "2")
	for _, line := range []string{
		`"App" <hunter2>`, `"hunter2`, "a#hunter2", "`hunter2`", `"a\"hunter2"`, `"a\hunter2"`, "pa$$hunter2", "${hunter2}",
		"${hunter2:?}", "${hunter2:-$A}", "$A",
	} {
		inFolderWith(t, map[string]string{".env": "# first\r\n\r\nA=\"1\"\r\nDIRECT_URL=" + line + "\r\nDATABASE_URL=2\r\n"})
		env, _ := ReadEnv()
		_, err := env.DatabaseURL()
		if err == nil || !strings.HasPrefix(err.Error(), ".env:4:") || strings.Contains(err.Error(), "hunter2") ||
			env.Check([]byte("${DIRECT_URL}")) != err {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestAConfigurationMayHaveAByteOrderMarkAndVariablesInsideValues(t *testing.T) {
	inFolderWith(t, map[string]string{".env": "TENANT=acme.test", ConfigFile: "\ufeff" +
		`{"auth": {"jwks_url": "https://${TENANT}/keys", "issuer": "https://${TENANT}/"}, "tables": {"t": {}}}`})
	c, err := LoadConfig(ConfigFile)
	if err != nil || c.Auth.JWKSURL != "https://acme.test/keys" || c.Auth.Issuer != "https://acme.test/" {
		t.Fatalf("got %+v, %v", c, err)
	}
}
