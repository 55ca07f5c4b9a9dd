import 'error.dart';

/// An object of the core's JSON.
typedef Fields = Map<String, Object?>;

extension Reading on Fields {
  /// The core may leave out what is false, zero or empty.
  bool flag(String name) => this[name] == true;
  int count(String name) => this[name] as int? ?? 0;
  Fields object(String name) => this[name] as Fields? ?? const {};
  List<T> list<T>(String name) => (this[name] as List<Object?>? ?? const []).cast();

  LevadaException? error([String name = 'error']) => switch (this[name]) {
    final Fields error => LevadaException(error['code'] as String, error['message'] as String? ?? ''),
    _ => null,
  };
}

const closedError = LevadaException('closed', 'the client has been closed');
