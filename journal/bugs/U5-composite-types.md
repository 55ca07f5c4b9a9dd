# U5. Some changes of a composite type were missed

**Found by.** The review of b9051ec.

**How it showed.** After an attribute was replaced by another of its type, clients kept the old values for ever. After a change of a type inside the composite one, they kept them for 5 s.

**Cause.** The shape listed only the attributes' types. Neither the event triggers nor the look before a delivery knew that a table depends on the relation behind a composite type.

**Fix.** The shape has the number of attributes that the type has ever had. The relations of all composite types in a table's columns are in `levada.watched`, by which both the triggers and the look now go.

**Test.** `TestAChangeInsideACompositeTypeHidesItsColumnAtOnce`.

**Cost.** None.
