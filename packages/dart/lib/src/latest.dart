import 'dart:async';

/// A value that changes. Each listener gets the present one first, and after a pause only the latest.
final class Latest<T extends Object> {
  /// [_onGiven] hears of each value as it goes to a listener.
  Latest([this._onGiven]);

  final void Function(T)? _onGiven;
  T? _value;
  final _listeners = <MultiStreamController<T>, T?>{}; // with what each was last given
  var isClosed = false;

  T get value => _value!;

  set value(T value) {
    _value = value;
    _listeners.keys.toList().forEach(_catchUp);
  }

  late final Stream<T> stream = Stream.multi(follow);

  void follow(MultiStreamController<T> listener, {FutureOr<void> Function()? onCancel}) {
    _listeners[listener] = null;
    listener
      ..onResume = (() => _catchUp(listener))
      ..onCancel = () {
        _listeners.remove(listener);
        return onCancel?.call();
      };
    _catchUp(listener);
    if (isClosed) unawaited(listener.close());
  }

  void close([Object? error]) {
    if (isClosed) return;
    isClosed = true;
    for (final listener in _listeners.keys.toList()) {
      _catchUp(listener, isLast: true);
      if (error != null) listener.addError(error);
      unawaited(listener.close());
    }
  }

  void _catchUp(MultiStreamController<T> listener, {bool isLast = false}) {
    if (_value case final value? when !identical(_listeners[listener], value) && !listener.isClosed) {
      if (!isLast && listener.isPaused) return;
      listener.add(_listeners[listener] = value);
      _onGiven?.call(value);
    }
  }
}
