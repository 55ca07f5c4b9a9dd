# H200. Go's `Mutate` no longer sent every value as `json.Marshal` does

**How it showed.** A `json.Number` in a field tagged `,string` was sent as a bare number, so the backend got `12345678901234568` for `"12345678901234567.891"`, with no error.
A map with `json.Number` or `*big.Int` keys was refused, and a nil pointer in a `json.Marshaler` panicked. A few rare struct tags had another meaning.

**Found by.** A tester of the clients' fixes. The fix of [G170](G170-bytes-in-go-arguments.md) caused it, and was never released.

**Cause.** That fix gave all arguments to another JSON library, with a hook that replaces values by type. The hook ignored a field's tag, and whether the value is a map's key. The library itself differs a little from `encoding/json`.

**Fix.** Arguments without bytes or a `big.Int` go to `json.Marshal` again; a walk by reflection tells which those are.
For the others, the hook writes a `json.Number` as the library's own number type, leaves keys alone, and gives nil pointers in interfaces to `json.Marshal`.

**What lost.** To encode both ways, and choose afterwards. That calls the app's `MarshalJSON` methods twice, and when the library fails, nothing says whether there were bytes.

**Tests.** `TestArgumentsKeepTheirSpellingBesideBytes` and `TestArgumentsWithoutTagsAreLeftToJSONMarshal` failed before. `TestBytesAndBigintsAreFoundWhereverTheyAre` guards the walk.

**Cost.** One more pass over the arguments. Arguments that do have bytes or a `big.Int` still follow the library in its rare differences, which the changelog lists.
The walk does not look into an embedded type that has a `MarshalJSON`, even where a second such type keeps that method from being promoted.
