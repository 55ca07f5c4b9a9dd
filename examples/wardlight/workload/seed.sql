SET synchronous_commit = off;
SET jit = off;

INSERT INTO chain
SELECT key_of('chain', c), surname(roll(c, 10)) || ' Health', prose(c, 8)
FROM (SELECT DISTINCT chain_of(n) FROM generate_series(0, clinics() - 1) n) x(c) WHERE :part = 0;

INSERT INTO clinic SELECT key_of('clinic', n), key_of('chain', chain_of(n)), surname(roll(n, 11)) || ' Road' FROM generate_series(:part, clinics() - 1, :parts) n;
INSERT INTO team_clinic SELECT key_of('team', n), key_of('clinic', n) FROM generate_series(:part, clinics() - 1, :parts) n;

INSERT INTO staff
SELECT key_of('staff', n), key_of('chain', chain_of(n % clinics())), surname(roll(n, 12)) FROM generate_series(:part, people() - 1, :parts) n;

-- One in five also works at another clinic of the chain.
INSERT INTO team_member
SELECT team, key_of('staff', n) FROM generate_series(:part, people() - 1, :parts) n,
     LATERAL (SELECT key_of('team', n % clinics()) UNION SELECT key_of('cover', chain_of(n % clinics()))
              UNION SELECT key_of('team', n % clinics() / 10 * 10 + (n + 5) % 10) WHERE roll(n, 13) < 0.2) x(team);

INSERT INTO patient
SELECT key_of('patient', n), key_of('chain', chain_of(n % clinics())), key_of('clinic', n % clinics()), surname(roll(n, 14)), surname(roll(n, 15)),
       date '1940-01-01' + (30000 * roll(n, 16))::int, repeat(prose(n, 20) || '. ', 7), jsonb_build_object('policy', md5(n::text), 'tier', n % 4)
FROM generate_series(:part, patients() - 1, :parts) n;

INSERT INTO visit
SELECT key_of('visit', n), key_of('clinic', n % clinics()), key_of('patient', n % patients()), key_of('staff', doctor_of(n)),
       slot(n), slot(n) + interval '30 minutes', (enum_range(NULL::visit_state))[1 + floor(4 * roll(n, 17) ^ 2)], prose(n, 4), 40 + floor(160 * roll(n, 18))
FROM generate_series(:part, visits() - 1, :parts) n;

INSERT INTO note
SELECT key_of('note', n), key_of('clinic', n % clinics()), key_of('patient', n % patients()), key_of('staff', doctor_of(n)),
       roll(n, 19) < 0.1, repeat(prose(n, 10) || '. ', 4), slot(n) - interval '1344 hours'
FROM generate_series(:part, patients() * 2 - 1, :parts) n;

-- Each chain has posted 40 notices, and its staff have read most of the older ones.
INSERT INTO notice
SELECT key_of('notice', c * 40 + k), key_of('chain', c), prose(c * 40 + k, 6), midnight(k - 60)
FROM (SELECT DISTINCT chain_of(n) FROM generate_series(0, clinics() - 1) n) x(c), generate_series(0, 39) k WHERE :part = 0;

INSERT INTO notice_read
SELECT key_of('staff', n), key_of('notice', chain_of(n % clinics()) * 40 + k)
FROM generate_series(:part, people() - 1, :parts) n, generate_series(0, 39) k WHERE roll(n * 40 + k, 20) < roll(n, 21) * (1.2 - k / 50.0);
