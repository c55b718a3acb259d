//! The optional record of what the application got, which `quic-handoff check` reads.

use std::io::{self, Write};

use quic_handoff_application::{Connection, Incoming, StreamId};

use crate::{ApplicationRecord, HistoryWriter};

trait Sink: Send {
    fn add_record(&mut self, record: ApplicationRecord);

    fn flush_records(&mut self) {}
}

impl<F: FnMut(ApplicationRecord) + Send> Sink for F {
    fn add_record(&mut self, record: ApplicationRecord) {
        self(record);
    }
}

/// Writes records until the first error, which only a flush reports. A panic in `add_record` would
/// close the connection that is being read.
struct WriterSink<W: Write> {
    writer: Option<HistoryWriter<W>>,
    error: Option<io::Error>,
}

impl<W: Write> WriterSink<W> {
    fn write(&mut self, action: impl FnOnce(&mut HistoryWriter<W>) -> io::Result<()>) {
        if let Some(Err(error)) = self.writer.as_mut().map(action) {
            (self.writer, self.error) = (None, Some(error));
        }
    }
}

impl<W: Write + Send> Sink for WriterSink<W> {
    fn add_record(&mut self, record: ApplicationRecord) {
        self.write(|writer| writer.append(&record));
    }

    fn flush_records(&mut self) {
        self.write(HistoryWriter::flush);
        if let Some(error) = self.error.take() {
            panic!("a history with a gap cannot be checked: {error}");
        }
    }
}

/// Where records go, if anywhere.
#[derive(Default)]
pub struct ApplicationHistory(Option<Box<dyn Sink>>);

impl ApplicationHistory {
    /// Passes each record to `sink`.
    pub fn from_sink(sink: impl FnMut(ApplicationRecord) + Send + 'static) -> Self {
        Self(Some(Box::new(sink)))
    }

    /// Appends each record to `writer`.
    pub fn from_writer(writer: HistoryWriter<impl Write + Send + 'static>) -> Self {
        Self(Some(Box::new(WriterSink {
            writer: Some(writer),
            error: None,
        })))
    }

    /// Writes any buffered records.
    ///
    /// # Panics
    /// Once, if a write has failed. That makes a node drain and stop.
    pub fn flush(&mut self) {
        if let Some(sink) = &mut self.0 {
            sink.flush_records();
        }
    }

    /// Records the next `length` unconsumed bytes of `stream`, which start at `offset`.
    #[inline]
    pub fn record_data(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        offset: u64,
        length: usize,
    ) {
        let Some(sink) = &mut self.0 else { return };
        let (server_id, key) = (connection.server_id().0, connection.key().to_bits());
        if let Incoming::Data(bytes) = connection.peek(stream) {
            let data = &bytes[..length];
            sink.add_record(ApplicationRecord::from_data(
                server_id, key, stream.0, offset, data,
            ));
        }
    }

    /// Records the clean end of `stream` at `offset`.
    pub fn record_end(&mut self, connection: &dyn Connection, stream: StreamId, offset: u64) {
        if let Some(sink) = &mut self.0 {
            sink.add_record(ApplicationRecord::Finished {
                server_id: connection.server_id().0,
                connection_key: connection.key().to_bits(),
                stream: stream.0,
                offset,
            });
        }
    }
}
