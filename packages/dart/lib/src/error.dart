/// A refusal by a node or by the client.
final class LevadaException implements Exception {
  const LevadaException(this.code, this.message);

  /// One of those in docs/errors.md and native/json.md, such as `forbidden`.
  final String code;

  /// Says what to do. It is meant for a developer, unless the code is `mutator`.
  final String message;

  @override
  String toString() => 'LevadaException($code): $message';
}
