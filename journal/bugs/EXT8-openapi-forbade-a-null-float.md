# EXT8. The OpenAPI file forbade the null that a float can have

**Found by.** An independent tester of outside standards.

**How it showed.** A validator refused a real answer, or the schema itself.

**Cause.** `nullable` stood beside an `anyOf`, and alone for JSON. In OpenAPI 3.0.3 it counts only beside a `type`. Our test's validator was more lenient.

**Fix.** It stands on the number's branch, and nowhere without a type.

**Tests.** `TestValuesGoThroughHTTPExactlyAndAsOpenAPIDescribesThem`, which now uses a validator of JSON Schema.

**Cost.** None. An array is still described with one dimension: a type for any number of them would make every array's elements untyped in generated code.
