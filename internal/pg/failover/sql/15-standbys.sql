-- The tables of the package failover. This file also runs alone, so that the operator can speak before the first start.

-- What has been seen of the primary's replicas and physical slots, as failover.sighting explains.
create table if not exists levada.replica (
  name        text, -- of its slot; without one, its application_name
  slot        boolean,
  follows     text not null, -- the system and the timeline of the primary
  servers     int not null,
  presumed    boolean not null default false,
  connections text[],
  idle_at     bigint not null default 0,
  at_once     int not null default 0,
  primary key (name, slot)
);
alter table levada.replica add if not exists called text not null default '';
alter table levada.replica add if not exists proven_after text;
alter table levada.replica add if not exists replayed bigint;

-- What levada standbys was told. A row of another home, even one for no replica, says that words may have been lost.
create table if not exists levada.replica_word (
  name    text,
  slot    boolean,
  home    text not null, -- the system, the database and the table in which it was said
  servers int not null, -- how many of this name may be promoted; 0 for never
  primary key (name, slot)
);

