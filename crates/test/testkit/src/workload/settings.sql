-- State outside tables: a setting in the configuration file, and a sequence's position.
CREATE SEQUENCE tickets;
ALTER SYSTEM SET geqo_generations = 0;

-- ROUND
SELECT format('ALTER SYSTEM SET geqo_generations = %s', :round + 1) \gexec
SELECT count(nextval('tickets')) FROM generate_series(1, 50);
SELECT pg_sleep(0.2);

-- CHECK
SELECT expect(max(setting::int) >= :round, 'the setting is kept') FROM pg_file_settings WHERE name = 'geqo_generations';
SELECT expect(nextval('tickets') > 50 * :round, 'the sequence does not go back');
