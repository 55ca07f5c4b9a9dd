CREATE TABLE todo (
  id        uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  person_id bigint NOT NULL,
  title     text NOT NULL CHECK (length(title) <= 60),
  done      boolean NOT NULL DEFAULT false
);
CREATE INDEX ON todo (person_id, title);

INSERT INTO todo (person_id, title) VALUES (1, 'Read the guide'), (2, 'Plan a surprise for Ada');
