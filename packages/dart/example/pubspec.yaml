name: tallyboard
publish_to: none
environment:
  sdk: ^3.8.0
dependencies:
  levada:
    path: ..
