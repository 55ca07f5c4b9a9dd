import 'dart:async';
import 'dart:collection';
import 'dart:isolate';

import 'error.dart';
import 'fields.dart';
import 'native.dart';

/// A reply if one was asked for, and what has happened up to then.
typedef _Message = ({Fields? reply, List<Object?> events});

/// Orders besides requests. An isolate that dies can send only such plain values.
const _eventsApplied = 1, _outcomesTold = 2, _close = 3, _ownerDied = 4;

bool _hasOutcomes(List<Object?> events) => events.cast<Fields>().any((event) => event['event'] == 'outcome');

/// Runs the native client in an isolate of its own, so that the app's never waits for the disk, a lock or a parser.
/// Requests are carried out in order, and replies and events arrive in the order in which the core gave them.
final class Worker {
  Worker._(this._onEvent);

  final void Function(Fields event) _onEvent;
  final _inbox = RawReceivePort();
  final _started = Completer<void>();
  final _exited = Completer<void>();
  final _waiting = Queue<void Function() Function(Fields reply)>();
  SendPort? _orders;

  /// Is set once it takes no more requests.
  LevadaException? ended;

  /// Returns when [onEvent] has had the first list. If the isolate dies, the last event is `ended`.
  static Future<Worker> start(String? library, String options, void Function(Fields event) onEvent) async {
    final worker = Worker._(onEvent);
    final port = (worker._inbox..handler = Zone.current.bindUnaryCallbackGuarded(worker._receive)).sendPort;
    await Isolate.spawn(
      _serve,
      (Isolate.current, port, library, options),
      onExit: port,
      onError: port,
      debugName: 'levada',
    );
    await worker._started.future;
    return worker;
  }

  /// [accept] gets the reply before any later event is applied. The future ends when the request's own effects have been.
  Future<T> call<T>(String request, T Function(Fields reply) accept) {
    if (ended case final error?) return Future.error(error);
    final done = Completer<T>();
    _waiting.add((reply) {
      if (reply.error() case final error?) return () => done.completeError(error);
      final value = accept(reply);
      return () => done.complete(value);
    });
    _orders!.send(request);
    return done.future;
  }

  /// Earlier requests are carried out first.
  Future<void> close() {
    ended ??= closedError;
    _orders!.send(_close);
    return _exited.future;
  }

  void _receive(Object? message) {
    switch (message) {
      case SendPort():
        _orders = message;
      case LevadaException():
        ended = message;
      case final _Message message:
        final finish = message.reply == null ? null : _waiting.removeFirst()(message.reply!);
        message.events.cast<Fields>().forEach(_onEvent);
        finish?.call();
        if (message.reply == null) _orders!.send(_eventsApplied);
        // The app's callbacks run as microtasks, and so before a timer.
        if (_hasOutcomes(message.events)) Timer.run(() => _orders!.send(_outcomesTold));
        if (!_started.isCompleted) _started.complete();
      case [final error, final stack]:
        ended = LevadaException('internal', '$error\n$stack');
      case null:
        _exit(ended ??= closedError);
    }
  }

  void _exit(LevadaException why) {
    _inbox.close();
    // A write that has no reply may be in the store all the same.
    for (final waiter in _waiting) {
      waiter({
        'error': {'code': 'unknown', 'message': why.message},
      })();
    }
    if (!_started.isCompleted) return _started.completeError(why);
    _onEvent({
      'event': 'ended',
      'error': {'code': why.code, 'message': why.message},
    });
    _exited.complete();
  }
}

/// At most one list that nobody asked for is on its way. While the app is busy, the core merges what follows.
/// The core forgets a list's outcomes at its next call, so none is made until the app has been told of them.
void _serve((Isolate, SendPort, String?, String) start) {
  final (owner, app, library, options) = start;
  late final NativeClient client;
  final (orders, requests) = (RawReceivePort(), Queue<String>());
  var (woken, unapplied, untold, closing) = (true, false, false, false);
  void send(Fields? reply) {
    final events = client.events();
    untold = _hasOutcomes(events);
    app.send((reply: reply, events: events));
  }

  void work() {
    while (!untold && requests.isNotEmpty) {
      send(client.call(requests.removeFirst()));
    }
    if (untold) return;
    if (closing) {
      client.close();
      orders.close();
    } else if (woken && !unapplied) {
      (woken, unapplied) = (false, true);
      send(null);
    }
  }

  try {
    client = NativeClient(library, options, orders.sendPort);
  } on LevadaException catch (error) {
    orders.close();
    return app.send(error);
  }
  orders.handler = (Object? order) {
    switch (order) {
      case String():
        requests.add(order);
      case null:
        woken = true;
      case _eventsApplied:
        unapplied = false;
      case _outcomesTold:
        untold = false;
      case _close:
        closing = true;
      case _ownerDied:
        requests.clear();
        (untold, closing) = (false, true);
    }
    work();
  };
  owner.addOnExitListener(orders.sendPort, response: _ownerDied);
  app.send(orders.sendPort);
  work();
}
