# The large job on 1,000 machines

The questions, which need the full size:

- Do a server's control traffic and control CPU stay within 1.5 times those on [400 machines](main-job-400.md)?
- Where does the load stop on the way to 40 million gets/s, when three quarters of the machines have one core?
- What do a partition of 40 servers, an upgrade of all, and a donor's recall from hundreds of borrowers cost?

It has not run yet.
