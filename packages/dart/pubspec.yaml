name: levada
description: Live queries and offline writes on your own Postgres, for Dart and Flutter.
version: 0.1.0
publish_to: none
environment:
  sdk: ^3.8.0
