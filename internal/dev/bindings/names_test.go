package bindings

import "testing"

func TestAnyNameBecomesAnIdentifier(t *testing.T) {
	for source, want := range map[string]string{
		"project_id": "projectId", "projectID": "projectID", "ID": "id", "Order Line": "orderLine", "IN_PROGRESS": "inProgress",
		"_hidden": "hidden", "2fa": "n2fa", "café": "cafe", "名前": "u540dU524d", "": "n", "%": "n", "a$b": "aB",
	} {
		if got := lowerCamel(source); got != want {
			t.Errorf("%q gives %q, want %q", source, got, want)
		}
	}
}

func TestANewColumnTakesNoIdentifierFromAnother(t *testing.T) {
	identifiers := func(sources ...string) map[string]string {
		s, bySource := &scope{reserved: []string{"class"}}, map[string]string{}
		for _, source := range sources {
			s.member(source)
		}
		s.settle()
		for _, n := range s.names {
			bySource[n.source] = n.text
		}
		return bySource
	}
	before, after, reordered := identifiers("user_id", "class"), identifiers("userId", "user_id"), identifiers("user_id", "userId")
	if before["user_id"] != "userId" || before["class"] != "class_" {
		t.Errorf("got %v", before)
	}
	if after["userId"] == "userId" || after["userId"] == after["user_id"] || after["userId"] != reordered["userId"] {
		t.Errorf("got %v, and in another order %v", after, reordered)
	}
}

func TestAQuotedTextStaysText(t *testing.T) {
	if got, want := quote("${a} \"\\\n\u2028\U000e0001é"), `"\${a} \"\\\u000a\u2028\udb40\udc01é"`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
