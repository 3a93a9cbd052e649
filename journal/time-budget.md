# Where the time goes

The question for real machines: at full size, 60 pipelines and 900 `chat` streams, how far is the cluster from its limit,
and what do its machines wait for? One host cannot answer it, because its cores bind first and its links are ten times faster.
